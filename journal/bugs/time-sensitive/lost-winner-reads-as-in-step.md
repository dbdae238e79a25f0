# A living value read as absent, with `in_step` true

**Found by** a model tester. A reader and its neighbour restarted while the writer was away.

**Cause.** The reader's floor told of the value, but counted only if an older one was refused for its sake.

**Fix.** [Logged copies](../../durable-records.md) bring the value back where they can be dated. Otherwise a teammate's lasting value that has only a floor is *missing*, and reads of its key are not in step.
That ends when it returns, when its copy is dated as expired, after one lifetime of running time, or when its origin has answered that the node is level. A floor is no longer saved again for the same version, which would prolong that.

**Not covered.** A node's own undated values, and brief values, whose floors a crash takes. `in_step` then means only that a neighbour had none.

**Cost.** After a power cut that nobody can date, a dead rover's keys keep scans out of step for up to one `expiry`. A restarted node asks each origin once whether it is level.

**Tests.** `a_read_is_not_in_step_while_a_value_that_was_shown_is_missing_and_may_live`, and the two after it.
