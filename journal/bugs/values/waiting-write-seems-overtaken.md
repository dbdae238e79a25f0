# A write that has waited for its node's restart seems older than the one before it (open)

**Found by** the swarm, in 1 of 150 new seeds of `--focus prefixes`. It shows on 16cb99f1 too.

**How it showed.** A program wrote a long-lived time-sensitive key as its node stopped, and again 0.1 s later. The second write waited 1.8 s in the client. Both lost to an earlier value of a later epoch, and a teammate gave the first as the conflict.

**Cause.** The age of a write includes its wait and an eighth more, for a slewed clock. So by their ages the second write was 0.1 s before the first. It is of another boot and has the higher version, so `Post::is_overtaken_by` took it for the value of a lost disk, and the first for a later write that loses to that.

**Not built.** A listener cannot tell that padding from a fast clock. The record would have to say how long it has waited, which changes what each holder logs.

**Test.** `prefixes-6810027`, in `crates/sim/tests/open`.
