# After one founder's lost disk, an addition of two cannot be repeated

**Fixed in 0.6.0,** without a change of the API. If only newcomers are silent, the node saves that those of the call may have run, and then answers. Status leaves them out of `unstarted` from
then on, across restarts too, so the command makes directories without `first-start`. A field in the answer was the other way, but a client that ignores it would make a first log.
With the lost founder those two are a majority without disks, so the team then [asks for the operator's word](../../fingerprints.md#blank-founders) once.
The tests are `an_addition_of_two_is_repeated_after_a_founders_lost_disk`, and the script of this name. What follows is the state in 0.5.0.

**Found by** a model tester of claims. It came with [the fix of a double grant](repeated-addition-of-two-skips-witness.md).

**How it shows.** A founder of three adds two nodes, and loses its disk with their directories on it before either has run. The repeated command stays pending, and so do claims.

**Cause.** Two intact founders do not meet every majority of five, so nobody can say that the newcomers have never run. The founders cannot recover without one of them.

**Why it is open.** The command could safely make directories without `first-start`. But it learns whether to from a status that it asks for after the answer, and a restart between the two would
lose the doubt, and bring the double grant back. The doubt would have to travel with the answer, which changes the API. That was not tried.

**The way out** is in [the manual](../../../docs/operating/recovery.md#add-a-rover). It loses nothing.

**Test.** `a_founders_lost_disk_still_blocks_repeating_an_addition_of_two` in `crates/claims/src/tests/team_changes.rs` is expected to fail.
