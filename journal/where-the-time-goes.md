# Where the time goes

The question for a quiet host of 32 cores: with 150 teams, do nodes compute, wait for a core or wait for the disk, and which of those makes records late? Where does it break with 200?

**They wait for the disk.** The nodes ask for about 16,800 syncs a second, and the host's one disk gives 12,400. [Earlier work](hundred-fifty-teams.md) had gone after the processors.

## The table

`bench/host/measure.py` ran 120 s of `kestrel-short` in a release build, on a virtual machine with 32 AMD EPYC cores and ext4 without a journal. Its own host withheld some of the cores.
The code is that of 6b5e05c5, with the timing of writes added. The last column keeps the nodes' files in memory, which is no valid run: it only shows what the disk costs.

| | 150 teams, seed 170100 | 150, seed 170700 | 200, seed 170400 | 150 in memory, seed 171000 |
| --- | --- | --- | --- | --- |
| **Late deliveries** | **112,943** of 1.85 million | **155,345** | **1,786,733** of 2.42 million | 200 |
| `picture_share` | 0.614 | 0.599 | 0.544 | 0.635 |
| The whole run, s; its limit | 144.7; 136 | 145.0; 136 | 152.4; 141 | 138.9; 136 |
| Processor time, s; its limit | 3,077; 770 | 3,153; 770 | 3,164; 1,030 | 2,862 |
| Of that the nodes', s | 2,493 | 2,521 | 2,500 | 2,227 |
| Start: half, 90% and all of the teams serve at, s | 8.9, 16.9, 18.7 | 10.1, 17.7, 19.6 | 12.9, 23.3, 25.5 | 8.0, 14.1, 15.6 |
| Shift: over at | 129.9, 137.9, 139.7 | 131.1, 138.7, 140.6 | 133.9, 144.3, 146.5 | 129.0, 135.1, 136.6 |
| Stop and check: done at | 129.9, 137.9, 139.7 | 131.2, 138.7, 140.6 | 133.9, 144.3, 146.5 | 129.1, 135.1, 136.6 |
| Urgent writes: p50, p99, ms | 98, 682 | 197, 650 | 587, 9,300 | 1.3, 39 |
| Urgent deliveries | 178, 836 | 255, 807 | 921, never | 63, 231 |
| Connected claims | 1,100, 4,210 | 1,680, 4,850 | 6,030, never | 263, 978 |
| Cores up to the 90%: user, kernel, idle, withheld | 14.4, 8.0, 9.0, 0.8 | 14.4, 8.4, 8.3, 1.1 | 14.1, 7.4, 7.5, 3.1 | 14.7, 5.5, 8.9, 3.0 |
| Share of that time in which some task waits for a core; for the disk | 0.50; 0.70 | 0.57; 0.87 | 0.60; 0.88 | 0.46; 0 |
| The disk's requests a second while all play; MB | 32,000; 146 | 21,500; 111 | 12,600; 85 | |

The run with 200 teams also had 2,170 `service` violations, which were not traced.

## The limits

- **The clock.** A shift is played in real time: 121 s, and 0.1 s between two teams' starts. So the cost shows as processor time and lateness.
- **The processors.** A model-written program does only a team's unavoidable events: it syncs each pose on a second thread, and encrypts, sends and delivers. With 150 teams on the same machine it took 0.425% of a core
  for a node, and 1.35% for a team's radio and applications. That makes 770 s, and Rille takes four times as much.
- **The disk.** A thousand threads each overwrote a block of their own file and called `fdatasync`, by the clock. At 10,000 a second a call took 0.9 ms, at 12,400 it took 3.6 ms, and when 16,700 were asked for, the disk gave 10,600 at 96 ms.
  Poses and warnings need 7,000 (P1), or 9,400 with 200 teams.

The disk counts requests, and not bytes: writes of 512 bytes and of 16 KiB had nearly the same rate. Without a journal, each sync is three requests: the data, the inode's block and a flush.

## What the threads did

Percent of each thread's life up to the 90%, in a third of the teams of the first run, by `schedstat` and the kernel's delay accounting. Sending is part of the kernel's time.

| thread | user | kernel | waits for a core | waits for the disk | idle | wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- |
| A node's main thread | 1.32 | 0.28 | 5.9 | 0.1 | 92.4 | 90 |
| Its commit thread | 0.04 | 0.33 | 2.1 | **68** | 30 | 56 |
| Its lazy syncs | 0.00 | 0.03 | 0.3 | **25** | 74 | 7 |
| A team's applications and checker | 1.46 | 0.52 | 8.0 | 5.2, with its set-up | 85 | 177 |
| Its radio | 0.18 | 0.73 | 6.2 | 0.0 | 93 | 195 |

The kernel now and then counts a wait for the disk from the host's start. These runs did not yet pass over that, so the 68 and the 25 may be too high. In a sample of the commit threads' stacks in the second run, 76% were in a sync.

Percent of all cores by `perf`, over 20 s. The split of user time is from the run in memory, since the first program had no symbols.

| threads | all | kernel | user |
| --- | --- | --- | --- |
| Nodes' main threads | 48 | Waiting and waking 2.6, local sockets 1.3, sending frames 1.2, files 0.7, receiving frames 0.5 | The core 17, generic code such as B-trees 11, Tokio 3.9, the allocator 3.6, gRPC 3.0, the daemon 2.9, the log 1.2, the cipher 0.4 |
| Commits and lazy syncs | 14 | Syncs 9.9, other calls on files 2.4 | 1.4 |
| Applications | 9 | Local sockets 1.0, waiting and waking 0.7 | gRPC 2.0, Tokio 1.7, the allocator 1.1, the checker 0.6 |
| Radios | 4 | Sending frames 1.7, waiting and waking 0.8 | 0.7 |
| Idle | 22 | | |

No function of Rille's has 1%.

## Why the last were last

The last teams are those that start last, by plan. A full disk puts their start off by another 3 to 4 s.

The report lists up to 25 late records for each team. Each one in the watched teams was laid beside the waits of the five threads that it passes: the applications, the writer's two, the radio and the reader.
**The longest wait was the writer's commit on the disk for 4,159 of 4,163.** For example:

| the host's second | delivered after, ms | its write, ms | waits around then, ms |
| --- | --- | --- | --- |
| 15.6 | 624 | 618 | Commits on the disk 570. For a core: the reader 173, the writer 131, the radio 123. |
| 17.3 | 988 | 428 | Commits on the disk 600. For a core: the writer 177, the reader 118, the radio 91. |
| 74.8 | 620 | 254 | Commits on the disk 660. For a core: the writer 149, the reader 89, the radio 86. |

The burst in seconds 16 to 23 is the same thing at its peak: most teams are in range, and the last are still starting. Those threads stood in the kernel's write-back throttle (`wbt_wait`), which I first took for the cause.
But the thousand threads got no more from the disk without it, or without the I/O scheduler, and only a quarter more with `O_DIRECT`.

In memory, all 200 late records fell in five seconds in which 10 to 13 cores were withheld. Each of the 39 that were traced had waited longest for a core.

## What follows

Fewer syncs come first. A team makes 112 a second: 47 for poses, 13 lazy ones, and 52 others. Processor time comes second, since it is the slack against a host that withholds cores.

The next question for that host: which helps the disk most, of less processor time, fewer commits for claims, no lazy syncs, a commit thread that gets a core sooner, and no write-back throttle?

The third question: with turns at the disk and gathering, what does the table show? And what are the `P5` and `service` violations of overloaded runs?
