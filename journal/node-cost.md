# A node's processor time and wear, and the simulator's speed

The goals were 0.4 times 0.5.0's processor time, 7 GB a day to the device, and 150 and 5 simulated seconds a second on `kestrel` and `throng`.
**None is met.** This entry says where the cost is, and what was tried.

## The first figures

Both programs have fat LTO, and the newer is from before teams could have 128 nodes. The machine has 32 cores, and its load was 120 to 137.
The nodes ran side by side, in 50 s of `kestrel-short` without sleeps. The simulators ran in turn, on one thread.

| | 0.5.0 | now |
| --- | --- | --- |
| A rover, % of a core | 2.12, 2.33, 2.36 | 2.22, 2.31, 2.46 |
| A lander | 1.27, 1.35, 1.40 | 1.35, 1.42, 1.43 |
| The runner with its radio, for a team | 4.61, 5.04, 5.05 | 4.58, 4.86, 5.15 |
| 10 minutes of `kestrel`, simulated seconds a second | 79, 58, 61 | 69, 46, 50 |
| 12 s of `throng` | 1.31, 0.89, 1.10 | 1.18, 0.89, 0.96 |
| GB a day to journalled ext4 on a loop device, all of `kestrel-short`, one run | 14.5 | 14.7 |

## Processor time

| part of a node | share |
| --- | --- |
| The core, with the log's reads | about 35% |
| gRPC and its sockets | 19% |
| The commit thread, of which half is the fsync | 20% |
| Waiting and waking, in Tokio and the kernel | 9% |
| The radio's socket, the allocator, clocks and the rest | 17% |

No function of Rille's has more than about 1%. Nearly two thirds of the time is the main thread's in user space, and the core takes several times what the simulator needs for the same
work. I take that for cold caches: a rover's main thread wakes 85 times a second, and runs a little of everything. The machine has no counters to confirm it.

| change | by itself | kept |
| --- | --- | --- |
| The program's code on huge pages (`MADV_COLLAPSE`) | 3.13% against 3.18%, one run. I had expected a fifth. | No |
| The heap on huge pages, by glibc's tunable | The kernel gave it none, and nothing changed. | No |
| One opening of the proof's file in a commit | Three system calls fewer, of about 17. Its time was not measured. | Yes |
| No timer of Tokio's for the look at the directories above | Every wait had set a timer in the kernel. Its time was not measured. | Yes |
| Reading frames every 30 ms, in an earlier prototype | 11% less for a rover and 20% for a lander, and 12 ms more at the urgent p99. | No |

The commit thread and gRPC alone take 0.39 of today's time. So the goal needs fewer events, and each way to that costs something that users get:
frames read by the slot clock and deliveries gathered with them are later, and poses without an fsync break P1.

A rover makes 17 commits a second, of which 10 are for its poses. About 2.5 save teammates' poses, since with broadcast every listener saves a record whose writer waits,
and about 3.5 are for claims. If only the next two in the round saved such a record at once, I estimate 4% less time and wear. That was not built.

### A build that is guided by a profile

This suits a flat profile on cold caches, and costs users nothing. Thin LTO, trained on the same 50 s and a simulated minute, one run side by side at load 62:

| % of a core | rover | lander | runner |
| --- | --- | --- | --- |
| 0.5.0, fat LTO | 2.66 | 1.54 | 5.87 |
| With the changes under [The simulator](#the-simulator) | 3.02 | 1.78 | 6.09 |
| The same, guided | 2.31 | 1.41 | 4.95 |

With fat LTO, `scripts/train` and [prompts](prompts.md), side by side on three seeds that it was not trained on, at load 93 to 121:

| | 0.5.0 | guided |
| --- | --- | --- |
| A rover, % of a core | 2.28, 2.18, 1.95 | 1.94, 1.86, 1.71 |
| A lander | 1.22, 1.16, 1.02 | 1.08, 1.06, 0.95 |
| The runner | 5.21, 4.86, 4.51 | 4.28, 4.02, 3.76 |
| Delivered, % | 63.0, 65.7, 48.2 | 61.9, 65.0, 48.0 |

A profile fits one compiler and one state of the sources, so none is checked in: `scripts/train` makes it. LLVM's continuous mode, which would survive the runner's SIGKILL,
left a truncated profile in a small trial, so the script stops the nodes itself.

## Wear

Without sleeps a node writes 170 kB/s:

| part | kB/s |
| --- | --- |
| The log's bytes | 46 |
| As much [filler](filler.md) ahead of them | 46 |
| The block that each of 12 commits a second writes again | 48 |
| The file system's journal, mostly for the stamp | 20 |
| The proof's file, and the rest | 10 |

7 GB a day are 81 kB/s. With blocks of 4 KiB, the log's bytes and the commits alone are above that. None of these was built:

| option | why not |
| --- | --- |
| No filler under received bulk | Each commit that extends the file then costs a commit of the journal and a sync of the proof, about 20 kB. It pays only if bulk is saved, acknowledged and delivered a second or more late. |
| A reused ring for poses | It spares their own filler, which is a small part. |
| `O_DIRECT` in sectors of 512 bytes | It would take 42 kB/s off the figure. Flash programs a page of 4 KiB or more for each all the same, and the node would read its newest records from the device. |
| Syncing the stamp and the proof every 10 s | 7% less in an earlier prototype. A backup from the last seconds before a power cut could then be restored unnoticed, which is a fixed bug. |

A model in Python then wrote a node's 39 kB/s in 12 commits a second, with the proof and the stamp once a second, to journalled ext4 on a loop device:

| way | GB a day |
| --- | --- |
| Over filler, as now | 13.0 |
| The same in 10 commits | 12.5 |
| Appended | 26.7 |
| Own writes to a reused ring, and everything appended once a second | 10.3 |
| Over filler, with `O_DIRECT` in sectors | 9.3 |
| Over a file that costs nothing to prepare, which is the bound with whole blocks | 9.0 |

Nine tenths of the log's bytes are those of runs, so smaller table entries would gain little. The goal needs both writes in sectors and late acknowledgements.

## The simulator

In `kestrel`, asking for the next frame takes 40%, of which demands and the scheduler are half. Taking frames in takes 21%, and the allocator 8%.
So even free demands and a free scheduler would give 1.25 times the speed. They cannot be skipped when nothing has changed, since each frame brings acknowledgements, and the tries depend on the time.

Keeping a listener's good senders as a set, and guessing a part's place in its feed, took `throng` from 0.74, 0.81 and 0.69 to 0.90, 0.81 and 0.91, and `kestrel` from
47, 46 and 47 to 46, 50 and 49 (thin LTO, load 50 to 85).

The next changes were counted with Callgrind, in millions of instructions, each on top of the one before (thin LTO). The reports of both runs, of five minutes of `kestrel`
and of nine swarm seeds stayed the same to the byte.

| change | 60 s of `kestrel` | 4 s of `throng` |
| --- | --- | --- |
| Before | 2,235 | 15,433 |
| Senders' keys and feeds' bounds are kept, and a poll neither allocates nor counts anew for each listener | 2,121 | 13,219 |
| No poll after an application has only read, and shares are worked out only when bids change. These two were not counted apart. | 1,941 | 9,399 |

In turn at load 110, ten minutes of `kestrel` went from 33, 49 and 54 simulated seconds a second to 48, 57 and 50, and 12 s of `throng` from 0.78, 0.85 and 0.89 to 0.95, 1.41 and 1.14.
Huge pages for the heap were slower in one run of each.

No function now has more than 5% of either. The busiest lines are first looks at something, such as a feed's acknowledgements, so I take them for cache misses:
each frame visits every node, and no node runs twice in a row. In the swarm, the invariants take a quarter of the time, most of it for looking at every run after every step.
