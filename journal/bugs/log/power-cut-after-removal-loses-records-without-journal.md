# A power cut after a removal lost saved records, on ext4 without a journal

**Found by** a model tester of the fix for seals. 0.8.0 has it too.

**How it showed.** 944 to 2,919 saved findings were gone after 6 of 247 cuts, and `e2fsck -p` gave up after over half.

**Cause.** A removed segment's inode stayed on the disk for seconds, while a new segment took its blocks. `e2fsck` could not part the two, and deleted the new one.

**Fix.** A removed segment and its index are emptied and synced, unless a reader has them. A new tail also waits for the sync of the room that the last has given back.
In three runs of the script, 813 cuts then lost nothing, and `e2fsck -p` never gave up.

**Cost.** Two more syncs in a commit that removes a segment. The simulated disk neither has this fault nor counts those.

**Test.** `tests/bugs/fixed/power-cut-after-removal-loses-records-without-journal.py`.
