# Noticing a restore by the tail's room

This replaces the sync of the stamp in [stale-stamp-hides-restore](bugs/restores/stale-stamp-hides-restore.md), and adds to "Noticing a restore" in [epochs.md](epochs.md).

## The problem

`rsync -r --inplace` rewrites the tail and `synced`, and skips the files that have not changed. Only the stamp showed that, and a power cut can leave it a second behind.
Own bulk `latest` writes waited for a second sync. Every other commit could be undone unnoticed: records, votes, and teammates' values that had been shown.

An earlier entry said that this leaves the same bytes and inodes as a plain power cut. That was wrong. The tail keeps up to 2 MiB allocated beyond its end, for full disks. rsync ends each file with `ftruncate`, which frees that even at the same length.

## Options

| option | why not |
| --- | --- |
| Sync the stamp in every commit | It doubles each commit. It remains for where the tail has no room. |
| Compare the tail's time with the last commit's | A step of the clock or a failed write is a false alarm, and a robot without a clock battery can restore at just that time. |
| Give the tail itself a made-up time | That needs `fsync` in place of `fdatasync`, and a kill between the write and the time passes for a restore. |
| A read-only tail | Root writes to it all the same. |
| **`synced` notes the tail's room, and a tail with less has been written over** | Chosen. The backup brings the note along, and cannot bring the room. |

Only the last was built. It needs no sync of its own: the note rides in the proof, which is withdrawn already before the log cuts the tail itself.

- The room is noted only after a sync that has recorded a new length, since that surely records the room too. It must show in the file's blocks, since ZFS grants room without taking any.
- A margin allows for the blocks that index the file.
- A commit whose predecessor noted no room syncs the stamp. So a backup of any moment shows one of the two signs.

## What was measured

A real node ran on a loop device, whose file system was shut down without a flush of its journal, and mounted again.

| | ext4 | XFS | Btrfs |
| --- | --- | --- | --- |
| Restores noticed, before | 0 of 2 | 0 of 2 | 0 of 2 |
| Restores noticed, after | 20 of 20 | 20 of 20 | 20 of 20 |
| Plain cuts that passed for one, after | 0 of 40 | 0 of 40 | 0 of 40 |

The restores were by `rsync -rc --inplace`, after a cut just behind the first commit since the backup. The plain cuts struck a stream of writes of 50 bytes to 2.5 MB. No time was measured, and nothing ran on flash, F2FS or ZFS.

## What it costs

A `latest` write takes one sync again. The first commit of a boot or a segment takes one more, and so does one after a commit that has used up the room.
Every commit takes two on a file system without `fallocate`, on a disk that others have filled, and with a budget under about 1 MiB.

## What is left

Somebody copies only the tail and `synced`, with a tool that neither truncates nor sets times, as `dd conv=notrunc`. That is an image of those files, and the manual lists it with images.

**An independent check by a model** found that the stamp's sync had shown that restore after an own `latest` write. So it is a cost of this design, and a known issue.
Plain power cuts raised no false alarm on ext4 (also with `data=journal`, `bigalloc`, `fast_commit` or no journal), ext3, XFS or Btrfs, full or not. Nor did defragmenting, or an upgrade from 0.7.0.
When `e2fsck` replayed `fast_commit`, about one cut in six raised one, before this change too.

Three more signs were weighed for it, and none was built:

| sign | why not |
| --- | --- |
| An unwritten extent at the tail's end, which `dd` fills | ext4 may fill a small one by itself, and a false alarm counts as a disk fault. |
| A sync of the stamp after another process has read the tail, by its access time | `noatime` is usual on flash, and backup tools open with `O_NOATIME`. |
| The same, by inotify | A user has 128 instances, and `rille run` starts 1,200 nodes. |

## The lease stays

It tells `chown -R` from a backup that is put back with its times. A tail that has kept its room would tell most of those apart too, with no sync at all. But a tool that restores times and truncates only a longer file would then pass for `chown`,
and its lost past would have no bound. It [lasts for seconds](version-limits.md#limits-that-rise) since. Two things are open for a later look at cost:

- The stamp's sync once a second now guards only against tools that do not truncate.
- The lease could be a step in the tail's room, which the commit's own sync records. That saves the new file and the directory's sync, but not the file system's journal commit.
