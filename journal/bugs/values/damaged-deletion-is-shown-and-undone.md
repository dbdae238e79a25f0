# A node shows its damaged deletion of a prefix, and then older values (open)

**Found by** the swarm, in 1 of 120 new seeds of `--focus prefixes`. That team shows it on 3 of 40 other seeds, as on f13f1fa6.

**Cause.** Not traced. In the first seed the node's log was damaged while it was cut off, and it gave up bytes of its own run just before it showed the values.

**Test.** `prefixes-8800097`, in `crates/sim/tests/open`.
