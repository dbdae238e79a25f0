# A sealed segment keeps its length

## The problem

A seal cut the filler off with `ftruncate`, and did not sync that. On ext4 without a journal, the new length shares a block with other inodes, and reaches the disk with the next file's sync.
The list of extents does not. `e2fsck` then finds an extent that ends behind the file, and clears it whole: [up to 247 saved records](bugs/log/power-cut-after-seal-loses-records-without-journal.md).

**The check came first.** The simulated disk now clears up to a MiB before an unsynced cut, if another file has been synced since. Ten of the log's 68 tests then failed on f13f1fa6.

## Options

| option | result |
| --- | --- |
| Sync at once | Not built. A pose could wait for five syncs around a seal, where four are the limit. |
| Cut and sync together, as a later step of the seal | Built, and dropped. Four tests failed. A kill or a failed fsync between the two calls still lost records, a snapshot that had measured the longer file read damage, and the limit of syncs was passed. |
| **Never shorten it** | Chosen. The last commit is padded over the filler, so the segment's size still accounts for the file. |

Filler now ends just behind the size at which a segment is sealed, so an ordinary seal pads at most 20 KiB. An early seal pads up to a 32nd of a segment.
The room beyond the length is still given back at once, by a truncation to the same length. The seal's first step syncs that, since `e2fsck -p` asks for an operator if two files claim a block.

## The other truncations, renames and removals

| place | verdict |
| --- | --- |
| The tail, at a start and after a failed commit | It is synced next. The simulated disk showed a kill between the two calls, after which the next start synced the checkpoints first. A start now syncs the newest segment before all else. |
| A checkpoint's failed try, the proof's file, the reserve | Each is synced next. A checkpoint has a twin, and the others hold no record. |
| New segments, checkpoints, and the files beside the log | Written, synced, renamed, and the directory synced. |
| Removed segments | **I took these for safe,** since a durable commit says so first. A tester showed [a loss](bugs/log/power-cut-after-removal-loses-records-without-journal.md), and they are now emptied and synced. |
| A file's bytes in `files/` | Only cut to nothing, once they are no longer wanted. |

## What is left

- By reading, not shown: without a journal, a power cut *during* any call that changes a file's length can leave the length and the extents apart, for any program. Only a journal prevents that.
- By the same cause as that loss, any file that another program deletes there is a danger for some seconds, and so is a segment that an export was the last to close. Rille cannot sync those. The manual asks for a journal.
- `fast_commit`, where a plain program loses synced data too, is named in the manual.
- One of 600 seeds of `long_lives_of_mixed_faults_never_lose_what_was_shown`, 150, takes a power cut for damage, and loses nothing. A simulated write error had left a single byte of a start's proof. No real write ends inside a sector, so this was not pursued.
