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

## What the room left

Somebody copies only the tail and `synced`, with a tool that neither truncates nor sets times, as `dd conv=notrunc`. [The hole](#a-hole-for-tools-that-do-not-truncate) has closed most of that.

**An independent check by a model** found that the stamp's sync had shown that restore after an own `latest` write. So it is a cost of this design, and a known issue.
Plain power cuts raised no false alarm on ext4 (also with `data=journal`, `bigalloc`, `fast_commit` or no journal), ext3, XFS or Btrfs, full or not. Nor did defragmenting, or an upgrade from 0.7.0.
When `e2fsck` replayed `fast_commit`, about one cut in six raised one, before this change too.

Three more signs were weighed for it, and none was built:

| sign | why not |
| --- | --- |
| An unwritten extent at the tail's end, which `dd` fills | ext4 may fill a small one by itself, and a false alarm counts as a disk fault. |
| A sync of the stamp after another process has read the tail, by its access time | `noatime` is usual on flash, and backup tools open with `O_NOATIME`. |
| The same, by inotify | A user has 128 instances, and `rille run` starts 1,200 nodes. |

## A hole, for tools that do not truncate

A tail now begins with a frame of zeros, whose last block is never written or allocated. A copy writes those zeros, and `SEEK_HOLE` shows that. `synced` notes room only while the hole is there too,
so its format, and the rule for the stamp's sync, are as before. A boot that finds no hole, as after an upgrade or a restore, adds another such frame.

| option | why not |
| --- | --- |
| The hole in place of the room | `rsync --inplace --no-whole-file` skips the blocks that are the same. It only truncates. |
| A hole in `synced` | After a power cut that file can equal the backup's, and is skipped. |
| A hole that moves ahead of the filler | The log would fill its own sign, with a block that a full disk lacks. |
| A length that steps with each commit | Each sync then commits the file system's journal, and a length that reaches the disk before its data is a false alarm. Not built. |
| The tail's change time against the kernel's boot | It needs a clock battery, and misses a card that is restored in another computer. Not built. |
| Write the zeros, and punch them out | Built first. See below. |
| A second sync in every commit | It is the only complete cure. See below. |

**Punching was taken out.** In an independent test by a model, ext4 with `fast_commit` could not be mounted after 2 of about 600 power cuts, one of them just behind the punch. The build before had none in 430.
That proves nothing, but a block that is never allocated is as good. Those runs were not repeated, since they may provoke a bug in the kernel: **this design is untested on `fast_commit`.**

Room that is set aside passes for a hole until it has been read. So the log reads the block before it believes in its hole.

**Cost.** 8 KiB in each segment. A full node compacts segments with 6% of waste, so those under 512 KiB get no zeros. With a budget under 16 MiB every commit therefore takes the second sync, where the limit had been 1 MiB.

| a real node on a loop device | ext4 | XFS | Btrfs |
| --- | --- | --- | --- |
| Restores noticed: `dd conv=notrunc` with two block sizes, and `rsync --inplace` of whole files and of changes | 16 of 16 | 16 of 16 | 16 of 16 |
| Plain cuts that passed for one, some after a kill or before defragmenting | 0 of 32 | 0 of 32 | 0 of 32 |

An independent test by a model had no false alarm in 2,800 starts after a kill at a drawn disk call, most with a real cut, on ext2, several kinds of ext4, XFS and Btrfs. It noticed 128 of 128 restores by `dd`, `cp` and `rsync`.
Nothing ran on F2FS, ZFS or overlayfs, and the swarm's disks have no holes.

**A wrong guess.** At first 3 to 11 of 40 plain cuts seemed to pass for restores. All came within seconds of the last restore's catching up, which the node then did again, as the build before does. With 12 s between them, one was left: [a kill on Btrfs](bugs/restores/kill-on-btrfs-passes-for-restore.md).

## What is left

A tool that neither truncates, nor sets times, nor writes the zeros: `dd conv=notrunc,sparse`, or one that copies only the blocks that differ. With real cuts they gave the old value 20 times of 21, and 30 of 32.
I took that for an image. **An independent check by a model ruled it a bug,** since a sync of the stamp tells the two histories apart. So it is a known issue.

No sign can show it without a sync of metadata: a commit's one sync makes only data durable, and such a tool undoes all data. The second sync was measured by budgets of 16 and 15 MiB, with 300 writes of 56 bytes on journalled ext4 on a loop device, at a load of 40:

| three alternating runs | one sync | two |
| --- | --- | --- |
| Written to the device for each commit | 5.0 to 5.3 kB | 17.0 kB |
| Flushes for each commit | 1.1 | 3.1 |
| Median write | 7.5, 2.9 and 5.9 ms | 10.7, 11.9 and 8.0 ms |
| The node's processor time for each write | 1.13, 1.00 and 1.11 ms | 1.22, 1.25 and 1.12 ms |

A pose's 500 ms allow for two syncs, and it would wait for four. So poses would be late on slow flash in plain use, and the flash would wear three times as fast. That was judged worse than the bug.
`patches/second-sync.patch` turns it on. It has not been built, and leaves the room's note and the hole in place, which could then go.

**Measured again, once brief values [no longer waited for the disk](unsaved-values.md).** Three real nodes wrote poses at 10 Hz and 1.5 warnings a second each for 45 s, with every `fsync` and `fdatasync` slowed by a preloaded library.
The budgets were 64 and 15 MiB, and the build was a development one with the code of 1c2583ca for this. Each cell is one run, and no pose was late in any.

| late warnings of 458, with a sync of | 50 ms | 100 ms | 150 ms |
| --- | --- | --- | --- |
| One sync | 0 | 0 | 0 |
| Two | 0 | 12 | 218 |

Warnings still wait for the disk, so the second sync still breaks P6 where that holds, and it stays out. The simulator would not show it: it charges one sync for each commit.
Two more cures were weighed, and not built:

- The second sync only while commits are quick. It leaves the bug on slow cards, and gives the others three times the wear.
- Each commit notes a time by which the next will have been written, and a tail with a later time has been written over. A commit after that time needs a sync ahead of it, so busy disks need none.
  But it rests on the wall clock, and misses a robot without a clock battery.

## The lease stays

It tells `chown -R` from a backup that is put back with its times. A tail that has kept its room would tell most of those apart too, with no sync at all. But a tool that restores times and truncates only a longer file would then pass for `chown`,
and its lost past would have no bound. It [lasts for seconds](version-limits.md#limits-that-rise) since. Two things are open for a later look at cost:

- The stamp's sync once a second now guards only against the tools that are left.
- The lease could be a step in the tail's room, which the commit's own sync records. That saves the new file and the directory's sync, but not the file system's journal commit.
