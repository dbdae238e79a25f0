# A wait for a teammate's record never ends (open)

**Found by** a model, on another seed of `large-111021723`.

**How it showed.** A node that had had five disk faults in 17 s waited for a teammate's `all` record, whose `to` named it. The wait had not ended after 20 minutes. The team had given up bytes of another stream of that boot.

**Cause.** Not traced. It shows on 16cb99f1, c5a8d05b and 5997446f, and not on 0f5a4bf3. No change between those is known to cure it, so another order of events may only hide it.

**Test.** `rille sim crates/sim/tests/open/large-111021723.toml --seed 111021737`, on those commits.
