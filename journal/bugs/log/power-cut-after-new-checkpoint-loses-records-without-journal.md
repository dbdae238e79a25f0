# Without a journal, a power cut after a new checkpoint lost saved records

**Found by** a model tester.

**How it showed.** With 6,000 keys, about one aimed cut in 200 lost 7 to 399 saved findings, as `e2fsck` deleted a segment. With a journal none of 304 did. 0.8.0 loses more often, for other causes too.

**Cause.** `Rewrite::install` renames over the old checkpoints, whose blocks are freed without a sync. The disk keeps the old inode, while a new segment takes its blocks.

**Fix.** None yet.

**Test.** `tests/bugs/open/power-cut-after-new-checkpoint-loses-records-without-journal.py`.
