# Where the time goes

The question for a quiet host of 32 cores: with 150 teams, do nodes compute, wait for a core or wait for the disk, and which of those makes records late? Where does it break with 200?

**They waited for the disk,** though [earlier work](hundred-fifty-teams.md) had gone after the processors. Since the nodes [take turns at it](disk-turns.md), they wait for cores, and 150 teams are nearly in time.
[The second table](#after-the-turns) has that.

## The first table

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

The nodes ask for about 16,800 syncs a second. The run with 200 teams also had 2,170 `service` violations: see [below](#violations-of-overloaded-runs).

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

The burst in seconds 16 to 23 is the same thing at its peak: most teams are in range, and the last are still starting. Those threads stood in the kernel's write-back throttle (`wbt_wait`).
The thousand threads alone got no more from the disk without it, or without the I/O scheduler, and only a quarter more with `O_DIRECT`. So I wrongly dismissed it: beside busy processors it is [the cause](disk-turns.md).

In memory, all 200 late records fell in five seconds in which 10 to 13 cores were withheld. Each of the 39 that were traced had waited longest for a core.

## After the turns

The same on another such machine, whose processors were slower: a node took 2.2% of a core, and 1.8% on the benchmark's. The code has the turns, [the plain transport](plain-transport.md), and a radio that does not wake for frames which nobody hears.
The limits are those of the first machine. Its disk's limit was too low, since the nodes now get 14,000 syncs a second.

| | 150 teams, seed 173100 | 150, seed 173700 | 200, seed 173400 |
| --- | --- | --- | --- |
| **Late deliveries** | **10,678** of 1.90 million | **4** | **113,942** of 2.46 million |
| `picture_share` | 0.638 | 0.638 | 0.508 |
| The whole run, s; its limit | 144.1; 136 | 145.0; 136 | 152.5; 141 |
| Processor time, s; its limit | 3,198; 770 | 3,260; 770 | 3,525; 1,030 |
| Of that the nodes', s | 2,688 | 2,706 | 2,919 |
| Start: half, 90% and all of the teams serve at, s | 8.7, 16.1, 17.1 | 9.9, 16.1, 17.7 | 12.9, 21.2, 24.0 |
| Shift: over at | 129.7, 137.1, 138.1 | 130.9, 137.1, 138.8 | 133.9, 142.2, 145.0 |
| Stop and check: done at | 129.7, 137.1, 138.1 | 130.9, 137.1, 138.8 | 134.0, 142.2, 145.0 |
| Urgent writes: p50, p99, ms | 6, 334 | 9, 126 | 90, 601 |
| Urgent deliveries | 81, 413 | 79, 253 | 197, 709 |
| Connected claims | 390, 2,150 | 410, 1,240 | 1,180, 3,820 |
| Cores up to the 90%: user, kernel, idle, withheld | 15.9, 7.9, 8.1, 0.3 | 15.9, 8.3, 7.2, 0.8 | 16.5, 8.8, 6.1, 0.7 |
| Share of that time in which some task waits for a core; for the disk | 0.55; 0.32 | 0.61; 0.33 | 0.70; 0.29 |
| The disk's requests a second while all play | 42,800 | 42,500 | 39,300 |
| A main thread, % of its life: computes, waits for a core | 1.8, 8.3 | 1.8, 9.7 | 1.4, 28.8 |
| A commit thread: computes, waits for a core, for the disk | 0.35, 2.6, 11.7 | 0.37, 3.1, 11.2 | 0.31, 8.5, 4.9 |
| Applications: computes, waits for a core | 1.8, 10.9 | 2.0, 13.3 | 1.5, 32.1 |
| Sending frames; local sockets, % of all cores | 2.7; 2.4 | 2.8; 2.4 | 2.8; 2.2 |
| Traced late records whose longest wait was for a core; the disk; under 100 ms | 570; 61; 47 | None in the watched teams | 1,663; 12; 0 |

A wait for a turn counts as idle there, so the trace understates the disk. In the late records that I read, the write itself had taken nearly the whole delay.
Nearly all of the first run's came in seconds 12 to 21. Then the last teams start, most are in range, and the host withheld up to 1.6 cores.

**It breaks between 150 and 200 teams, for want of cores.** With 200 the nodes fall behind and deliver less.

## Violations of overloaded runs

With 200 to 270 teams, or with 4 cores withheld, runs of the forms with unfair turns or none also had these:

- **`service`.** In each that was listed, a wait for replication had expired though a neighbour was in range. Writes then took over 2 s, which is a pose's life.
- **`P5`,** 14 in four runs of about a million deliveries or more. The two that I read were 17 and 210 ms past the expiry, and one was a node's own record. The checker reads its clock a few microseconds before the client's `write` does, and after the client's check of the expiry.
  Nothing waits in either gap, but the runner's threads were up to seconds behind. They were [the runner's own stamps](bugs/time-sensitive/runner-reports-expired-records.md), which stalls at random points have since shown.

## What stands in the way

The run takes four times its limit, and the aim is two.

| part | % of all cores | what is known |
| --- | --- | --- |
| The core, its collections and the allocator | 36 | No function has 1%. It runs from cold caches, 84 times a second. [A guided build](guided-build.md) takes 0.77 of a node, and [brings 200 teams nearly in time](hundred-fifty-teams.md#200-teams-in-the-guided-build). [Gathering frames](gathering.md) takes about 0.85, and costs Kestrel 0.001 of its picture. |
| Commits | 11 | P1 needs 54 of a team's 100 syncs a second. [Claims and lazy syncs](disk-turns.md#fewer-syncs) are most of the rest. |
| The runner | 12 | The limit is 6. |
| Tokio, the daemon, and the main threads' system calls | 17 | |
