# Without a journal, a power cut inside an fsync loses saved records (P1)

**Found by** a model tester. It is not new.

**How it showed.** After `e2fsck -y`, saved findings were gone. Each run stops at its third loss.

| build | cuts | findings lost |
| --- | --- | --- |
| 28b37801 | 245 | 5, 1,210, 163 |
| 338cd33d | 381 | 15, 1, 6,587 |
| 0.8.0 | 45 | 239, 309, 337 |
| 28b37801, with a journal | 1,639, of which every 20th was exported | none |

The earlier scripts freeze the node before each cut, so none falls inside a system call. With instant cuts, the checkpoint's script loses too: after 2 of 320 cuts, and 2 of 196.

**Cause.** A tail of over four extents keeps them in a block of their own, and fsync writes that before the inode. In between, a written extent reaches beyond the length on the disk.
`e2fsck` 1.47.0 says "end of extent exceeds allowed value" and clears the whole extent, with earlier commits. In one image a file had 67 blocks, and a written extent of blocks 2 to 128.

**A plain program** that writes 8 kB and calls fdatasync, in one run each:

| mode | before it writes | cuts that lost synced data |
| --- | --- | --- |
| `append` | nothing | 37 of 605 |
| `keep` | `fallocate` with `KEEP_SIZE` | 52 of 684 |
| `grow` | `ftruncate` and fsync | 0 of 754 |
| `both` | `fallocate` with the length, and fsync | 0 of 850 |
| `step` | `KEEP_SIZE`, and each sync records the length that the next write needs | 0 of 853 |

**Fix.** On ext4 without a journal, a commit that lengthens the tail first makes that length durable (`prepare_append`). Four runs of the script then lost nothing in 3,125 cuts, while 338cd33d lost records after 3 of 73.
`e2fsck -p` still gives up after most such cuts, as it does for any program's new files there.

**Cost.** There, one more fsync for each commit that lengthens the tail: each of 16 KiB or more, and one in a 32nd of a segment of smaller ones. Other file systems pay nothing.

**Not chosen.** `step` needs no more syncs, but keeps the length ahead of the filler. A sealed segment must never be shortened, so each would end in zeros, which count as damage.

**Left.** A checkpoint can lose its last extent so, and has a twin. [The bridge's spool](../bridge/power-cut-loses-spooled-messages-without-journal.md) has the same cure.

**Test.** `tests/bugs/fixed/power-cut-inside-fsync-loses-records-without-journal.py`. The simulated disk has no extents.
