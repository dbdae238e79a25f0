# After one founder's lost disk, an addition of two cannot be repeated (open)

**Found by** a model tester of claims. It came with [the fix of a double grant](repeated-addition-of-two-skips-witness.md).

**How it shows.** A founder of three adds two nodes, and loses its disk with their directories on it before either has run. The repeated command stays pending, and so do claims.

**Cause.** Two intact founders do not meet every majority of five, so nobody can say that the newcomers have never run. The founders cannot recover without one of them.

**Why it is open.** The command could safely make directories without `first-start`. But it learns whether to from a status that it asks for after the answer, and a restart between the two would
lose the doubt, and bring the double grant back. The doubt would have to travel with the answer, which changes the API. That was not tried.

**The way out** is in [the manual](../../../docs/operating/deployment.md#add-a-rover). It loses nothing.

**Test.** `a_founders_lost_disk_still_blocks_repeating_an_addition_of_two` in `crates/claims/src/tests/team_changes.rs` is expected to fail.
