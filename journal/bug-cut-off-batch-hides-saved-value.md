# A batch that a crash has cut off hides a living value (open)

**Found by** a model tester of the fixes for restarts and pacing.

**How it shows.** A node is killed during a batch of a time-sensitive value and 15 MiB of other records. The batch is absent afterwards, but `get` gives no value for that key.

**Cause.** [The floor of an own value](bug-replaced-value-returns-after-restart.md) is saved with the batch's first commit. It belongs in the last.

**Why it stays.** It was found too late to mend. The bug that the floor cures gave a replaced value after any restart, which is worse than none.

**Test.** `tests/bugs/open/cut-off-batch-hides-saved-value.py`, expected to fail.
