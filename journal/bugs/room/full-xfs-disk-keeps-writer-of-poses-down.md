# A node with a small budget stays down on a full XFS disk (open)

**Found by** a model tester of the reserve.

**How it showed.** A stray file filled an XFS disk once, beside a node with a budget of 4 MiB. The node wrote 300 poses and was killed. Its start then ended with "cannot listen: No space left on device".
0.8.0, 16cb99f1 and e2c592a8 show it alike. On ext4, or with a budget of 16 MiB, it started six times of six. Without a budget, and with the disk filled again before each start, the 13th to 20th start failed, on 16cb99f1 too.

**Cause.** XFS makes no file without about 200 KiB of free room. That budget's reserve has 256 KiB, and commits spend it down to 64 or 96 KiB. `release_room` gives nothing back from a reserve of under 128 KiB.
In one run with 172 KiB free, the node started once its last 64 KiB were given back by hand.

**To try.** A reserve of at least 512 KiB, of which commits leave half. Giving the last 64 KiB back would leave none for the start's own commits.

**Test.** `full-xfs-disk-keeps-writer-of-poses-down`.
