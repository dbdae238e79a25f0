# Without a journal, a power cut after a new checkpoint lost saved records

**Found by** a model tester.

**How it showed.** With 6,000 keys, about one aimed cut in 200 lost 7 to 399 saved findings, as `e2fsck` deleted a segment. With a journal none of 304 did. 0.8.0 loses more often, for other causes too.

**Cause.** `Rewrite::install` renames over the old checkpoints, whose blocks are freed without a sync. The disk keeps the old inode, while a new segment takes its blocks.

**Fix.** No file's blocks are freed before the disk knows that it has gone. `HeldBlocks` keeps the file open while it loses its name, and syncs its inode before closing it.
Every removal and replacement takes one: the log's, the node's other files', the shelf's and the bridge's spool's. That also covers a segment that a snapshot still has open, which was not synced before.
In one run of the script each, `e2fsck -p` gave up after 77 of 273 cuts on 338cd33d, and after none of 275 with the fix. Neither run lost a record, so the script now also fails if that follows one cut in twenty.
It first allowed none. A model tester met one in 1,587 cuts, between the syncs of a directory and a new inode, which no program can avoid.

**Cost.** One fsync for each file that goes and has blocks. A rewrite of the checkpoints takes two more.

**Left.** [A cut inside an fsync](power-cut-inside-fsync-loses-records-without-journal.md). A kill between the removal and the sync, followed by a power cut within seconds, is like another program's removal, which the manual names. The simulated disk has no blocks to share, so only the script shows this.

**Test.** `tests/bugs/fixed/power-cut-after-new-checkpoint-loses-records-without-journal.py`.
