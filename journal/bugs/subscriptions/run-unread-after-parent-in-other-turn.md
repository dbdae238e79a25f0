# An open subscription stopped at a boot's end, after several disk faults

**Found by** the swarm, in `disks` seed 13000344.

**Cause.** A run's children are opened when the run has its turn and no more to give. But a run can be read whole in the turn of a later branch, and then never have one. Its child stayed unread, with no gap, until the stream grew again. A new subscription got it.
It takes three ranks and a branch between them. [Ranks that follow from a boot's ancestry](../../breaks.md) made that likelier. Given ranks allow the same.

**Fix.** A run that is read in another's turn is opened too.

**Test.** `a_run_is_read_although_its_parent_was_read_in_the_turn_of_another_branch`.
