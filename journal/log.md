# The log

All figures are from a shared 32-core virtual machine whose load average rose from 10 to 70 during the work, so
only figures from one run compare well.

## Zeros ahead, or appending

Most commits are 100 bytes, so the blocks that one sync writes decide the wear. 1,000 such commits, in a Python
script, on ext4 without a journal:

| | median | device bytes a commit | `write_bytes` a commit |
| --- | --- | --- | --- |
| append | 0.27 to 0.29 ms | 8,350 | 4,200 |
| `fallocate` | 0.19 ms | 4,620 | 4,190 |
| zeros, one write of 256 KiB | 0.19 ms | 4,740 | 37,600 |
| zeros, one write of 64 KiB | 0.16 ms | 4,580 | 65,600 |
| zeros, 256 KiB in writes of 4 KiB | 0.16 ms | 4,760 | 4,450 |

The surprise was the last column: a large write of zeros makes Linux account far more than a block for each later
commit (large folios, by the look of it). Zeros are therefore written block by block. `fallocate` was as good here and
writes nothing twice, but with a journal each newly touched block must be converted, which I expect to cost a
journal commit; I did not measure that. Commits of 16 KiB or more are appended.

## Torn or damaged

One checksum for each commit would make a flipped bit cost a 16 MiB record, and a 1.4 KB read verify all of it. So
commits are cut into frames of 4 KiB, each of which names the start of its commit: any later frame proves that what
came before was synced. That leaves the last commit, which after a kill may be most of the log. An unsynced empty
frame after each sync covers it, for one more `pwrite` into a block that the next commit dirties anyway.

The salt first went into the segment's header in my sketch. A ruined first block would then have taken the whole
segment, so it is in the file's name.

## Finding bytes among late repairs

The index must not grow in memory, so only the bounds of its pages stay there. With a third of the pieces arriving
late, some twenty segments have a page whose bounds cover any given offset. A million reads from anywhere in 1 GB on
the simulated disk:

| | time | load average |
| --- | --- | --- |
| varint pages decoded into a cache of 384, newest segment first | 78 s | 12 |
| fixed rows searched in place, cache of 3 MiB | 36 s | not noted |
| oldest segment first, where no dead copy can exist | 17 s, and 21 s later | 52, 62 |

I had guessed that the bounds alone would leave one or two candidates. An exact map from range to segment, or a
Bloom filter, would need 0.5 MB or more for each GB, so I built neither. Oldest first is right only if the bytes
were never discarded and inserted again, which one number for each run tells. Reads from anywhere are the worst
case; a radio's reads cluster.

## The checkpoint

Writing the table at each seal would multiply the writes of a large table, so a seal appends the changes and the
file is rewritten when it has doubled. The rewrite merges the old file on the commit's thread and needs nothing from
the log's. It still delays that commit: 0.8 to 1.2 s with a million keys. Keeping small keys and values inline took
that table from 151 to 108 MiB. I kept two copies rather than salvaging one, because after compaction nothing else
holds old table entries.

## What went wrong

- The model test found, within seconds, that the range map joined two extents of one frame that lay there out of
  order (new data, then moved data). The read then failed and good bytes were dropped as damaged.
- A failed read first dropped its whole extent, including parts that had a good newer copy. It now drops only what
  it could not read, and compaction finds the rest.
- Commits of 1 MiB ran at half the bare rate (104 against 206 MiB/s). I blamed the five syncs of each seal. `strace`
  showed 2.5 ms a commit between `brk` calls, faulting in fresh buffers. Reusing two buffers gave 158 against 223.

## Figures of 0.1.0

Measured on version 0.1.0 with `cargo bench -p rille-log --bench log -- commit open open-10 table sim`, on a 32-core AMD EPYC virtual machine
with ext4, without a journal, on a virtual disk. Other work kept the load average at 60 to 70. The logs hold
1,300-byte pieces of interleaved runs, a third of them out of order, and a nearly full tail of 72,000 small commits,
which is the slowest to open. Ranges are over three runs.

| | Log | Bare append and sync |
| --- | --- | --- |
| Commit of one pose, median / p99 | 0.32 / 6.9 ms | 0.40 / 7.2 ms |
| Bytes written for it, as `/proc/self/io` counts them | 4,305 | |
| Commits of 1 MiB | 158 MiB/s | 223 MiB/s |

| | 1 GB | 10 GB |
| --- | --- | --- |
| Opening with a cold cache | 69 to 98 ms | 91 to 116 ms |
| The process's memory after opening | 3.7 MiB | 8.5 MiB |
| At most, which is during opening | 13 MiB | 18 MiB |
| Reading 1.4 KB from anywhere, median, warm | 16 to 19 µs | 48 to 52 µs |
| The same, cold | 0.27 to 0.33 ms | 0.41 to 0.51 ms |
| Replaying 60-byte commits, a second | 6.5 to 8.5 million | 3.8 to 7.3 million |

On the simulated disk, 250,000 commits that hold 1 GB write 3.1 GB to the device.

On version 0.3.0 the fuzzer `open_log` ran 241,000 inputs in five minutes, with no panic, no hang and no allocation over 64 MB.
