# Room that a removal does not free

## The problem

Without a budget, a node prunes until `statvfs` shows room. An export, a check or a backup holds every segment open, and a snapshot of the file system holds their blocks.
So the node [destroyed its history](bugs/room/export-makes-node-prune-its-history.md) at 4 MiB a second, and refused writes all the same.

## Options for Rille's own readers

| option | why not |
| --- | --- |
| A guard in the reader | It does not run while the reader is stopped, or waits for `less`. |
| Only stop pruning | History stays, but an open pager then stops a lander's writes. |
| Readers open each segment only to read it | Every export would miss what is pruned meanwhile, also on a node with room to spare. |
| **The node empties a removed segment that a reader holds, but only while it is short of space** | Chosen. |

Readers mark their segments with a shared `flock`, so a node with room leaves those whole. It never empties a file that has another link.
Failing the reader was the first idea. But compaction removes young segments too, so nearly every slow export of a full node would fail. Instead:

- An export keeps its view of what is held, and finds the bytes in a newer snapshot. What the node has pruned is a gap, and the exit status is 3.
- A backup keeps the segments that it has, and copies the rest from a newer snapshot. So a full node can [be backed up](bugs/room/backup-of-node-full-of-history-fails.md).
- A check leaves that segment out.

Segments that were removed while there was room stay with the reader, and count as other files.

## For snapshots of the file system

The log compares the free space before and after each removal. Bytes that free less than half are *withheld*, and count as room to come. So pruning runs at most one headroom ahead of the writes, with no timer.
The figure is forgotten once the disk's share for the log has risen by half of it. Btrfs frees late even without a snapshot. I left that to the same path, and [a tester showed the cost](bugs/room/btrfs-stops-writes-without-snapshot.md). Such a removal now starts a `syncfs` on another thread.

Two wrong designs, found by reasoning:

- *Forget it at any removal that frees.* Segments that are younger than the snapshot do, and each would cost another headroom of history.
- *Forget it only when room comes back.* Another program can take that room between two looks, and the node would then refuse writes for good.

So the figure is doubted after a minute, and then at doubling pauses, on the log's existing tick for retries. One removal decides. A snapshot that stays for a week costs 14 such steps. A restart begins anew.
