# A batch that a crash had cut off hid a living value

**Found by** a model tester of the fixes for restarts and pacing.

**How it showed.** A node was killed during a batch of a time-sensitive value and 15 MiB of other records. The batch was absent afterwards, but `get` gave no value for that key.

**Cause.** The broken invariant: *nothing of a batch counts before its last commit.* [The floor of an own value](../values/replaced-value-returns-after-restart.md) was saved with the first.
So was the version of a stream's last record, from which the next boot's numbers follow. A cut-off warning so left a gap that stood for nothing.

**Fix.** Both are staged with the commit that completes the write. The boot of that last record is taken from the last whole write too, since a cut-off one may be its boot's first.

**Tests.** `a_batch_that_is_cut_off_hides_no_living_value` and `a_batch_that_is_cut_off_leaves_no_gap_in_a_time_sensitive_stream` in `crates/core/tests/calls/batches.rs`.
They replace the tester's script, whose kill was a race.
