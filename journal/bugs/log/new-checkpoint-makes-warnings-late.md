# New checkpoints make warnings late on a disk of 40 ms (open)

**Found by** a model tester. With fsyncs of 41 to 48 ms and heavy writes of thousands of keys, 1 to 2% of the warnings were late, on 338cd33d too.

**Cause,** by reading. The step that puts new checkpoints in place takes four fsyncs, and a warning waits behind it.

**To try.** Spread that step over two commits.

**Test.** `tests/bugs/heavy/new-checkpoint-makes-warnings-late.py`.
