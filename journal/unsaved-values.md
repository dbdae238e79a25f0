# Sending brief values before their fsync

This adds to [urgent.md](urgent.md) and [durable-records.md](durable-records.md). All figures are the simulator's unless they say otherwise. Shares are means of picture / delivered, with the late deliveries of each seed.

## The problem

A record left after the running commit and its own. With fsyncs of 300 ms, four in ten of Kestrel's time-sensitive deliveries were late.
Bulk lost 14 points already at 150 ms, since a pose that has spent its time on the disk needs a frame of its own.

## What is built

1. **`urgent/unsaved`** (5759111d). A brief `latest` value that is written alone leaves after 30 ms, or at once after a slow commit. Each type has a queue, so a write costs a push and a pop, and a step codes 32 KiB at most.
   The existing ceiling keeps the next boot above it, and from taking it for a disk fault. The existing mark of doubted survivors keeps a reader from going back.
2. **`ceiling/silences`** (1c2583ca). A slow disk's ceiling goes on following the fastest clock through an outage, by the kernel's clock, for five minutes.
3. **`unsaved/permit`.** Values leave early, and survivors are doubted, only for ten minutes after a commit of over 50 ms. That mends [a bug of the first form](bugs/time-sensitive/received-value-is-never-given-after-two-kills.md).
   It is a new entry in the table. The floors' flag could not serve, since every boot sets that. Nor could the rivals' mark, which follows only the last commit, and withholds teammates' values for longer.

| seeds 9301 to 9303 | 0.8.0 | with 1 | with 1 and 2 | with all |
| --- | --- | --- | --- | --- |
| `kestrel-short`, 5 ms | 78.4/72.5; 0 | 78.4/72.7; 0 | 78.4/72.7; 0 | not run |
| 150 ms | 74.1/59.0; 1, 4, 3 | 77.8/72.7; 0 | 77.7/72.4; 0 | 77.8/72.8; 0 |
| 300 ms | 73.1/58.3; 13,525, 14,916, 15,781 | 77.1/72.0; 359, 552, 600 | 76.9/70.5; 215, 259, 339 | 77.0/70.9; 215, 259, 353 |
| The same without warnings | | 215, 314, 376 | 74, 63, 202 | 74, 63, 204 |
| `patchy-short`, 5 ms | 87.5/86.4; 0 | 87.4/86.6; 0 | 87.4/86.6; 0 | not run |
| 300 ms | 73.9/49.4; 14,966, 14,829, 14,298 | 85.7/85.4; 232, 243, 244 | 85.9/85.7; 229, 234, 220 | 86.0/85.0; 203, 257, 234 |
| `tube-short`, 5 ms | 69.0/47.5; 0 | 69.1/47.4; 0 | 69.1/47.4; 0 | not run |
| 300 ms | 59.4/28.2; 7,632, 8,486, 8,772 | 67.9/45.8; 222, 322, 403 | 67.8/46.1; 140, 157, 269 | 67.8/46.1; 140, 157, 287 |

On ccccd4ad the three scenarios have 78.4/73.1, 87.3/86.3 and 68.9/47.0 at 5 ms, and none late. With `"auto"`, `kestrel-short` has 78.5/72.9, 77.8/71.1 and 77.0/71.1 at 5, 150 and 300 ms.
One delivery is then late at 150 ms, in the team's first second, and 801 are at 300 ms.

The builds also have other changes since 0.8.0. On 338cd33d and seeds 9101 to 9103, the first change alone left 5 ms at 82.1/71.4, and took 150 ms from 77.5/58.9 to 81.5/71.1, and 300 ms from 75.5/57.1 to 80.1/70.7.
The second seemed to cost 1.5 points at 300 ms. On seeds 9401 to 9410 it took 67.9 to 68.3, and the late ones from 5,285 to 3,073.

| `kestrel-short`, late on seeds 9201 to 9203 | 0.8.0 | with 1 | with 1 and 2 | with all |
| --- | --- | --- | --- | --- |
| Each disk stalls for 0.5 to 2.5 s, every 20 s | 1,821, 2,082, 2,105 | 40, 544, 153 | 41, 210, 40 | 578, 721, 512 |
| Each second has another fsync, log-normal around 100 ms | 3,288, 3,826, 3,602 | 231, 281, 213 | 88, 100, 67 | 90, 107, 81 |
| One rover has 450 ms | 5,909, 4,940, 6,954 | 267, 209, 359 | 149, 176, 182 | 149, 176, 182 |

So the permit costs each boot's first stall, and these rovers boot every 90 s. The second change first went by the mean of eight commits, which missed stalls: 40, 545 and 153.

**Real processes,** with 1 and 2: three nodes, a tenth of the frames lost, and a preloaded library that slows `fsync` and `fdatasync`. Each cell is one run of 60 s on a busy host, without the records around a kill.
No reader went back, and no node began an epoch.

| late | poses in 0.8.0 | poses now | warnings in 0.8.0 | warnings now |
| --- | --- | --- | --- | --- |
| 300 ms, and three rounds of kills | 1,193 of 2,879 | 0 of 2,787 | 183 of 445 | 205 of 446 |
| 3 ms to 1.5 s, and five rounds | 1,172 of 2,780 | 57 of 2,757 | 180 of 433 | 181 of 427 |

With the permit (ccccd4ad), three runs at 300 ms had 41, 26 and 44 late poses of about 2,900, and one on the uneven disk 40 of 2,577. In the two runs that I traced, all were a restarted node's, within 2 s of its first answer.
Its permit takes two commits. Keeping the last boot's until this boot's first commit has ended might cure that, and was not tried.

## The crash cases

`--focus crashes` came first, and 338cd33d gave no wrong answer in its seeds 1 to 600. Nor did the first change in 1 to 320, the first two in 10,001 to 12,000, or all three in 1 to 900.

| the first change, without a guard | failed cases of 320 | its test in `core/tests/calls/unsaved.rs` |
| --- | --- | --- |
| No doubted survivors | 15: values go back | Fails |
| No ceiling | 175: power cuts start epochs | Fails |
| Streams leave early too | 253: gaps are missing | Not tried |
| No wait for a durable flag, which the permit has replaced | 0, since no simulated node stops cleanly | Fails |
| No wait for the hold's end to be durable | 0 | Passes |

I could not make the last one fail, and kept it as a precaution. It costs a new team's first meeting two commits.

## Warnings

**No stream can leave early and tell the truth.** Take a disk whose last saved warning is number 4. In one history number 5 has reached teammate A, and the power fails. In another there was no number 5.
The origin wakes beside B, while A is away, and writes a warning. The disk and all that B has heard are the same in both. B must be given that warning within 500 ms: behind a gap in the first, and behind none in the second.

| form | why not |
| --- | --- |
| A lease on numbers, and a gap after each crash under it | A prototype had 8 late of 980 in `slow-disk`, in place of 380. Its gaps mostly stand for nothing. |
| The next boot asks teammates what had left | That settles it only if all answer, and rovers sleep. It makes false gaps rarer. |
| A shows the record once all teammates hold it in memory | One is always asleep. And if B loses power with the origin, it is the case above. |
| The record travels during the fsync, and a notice of the commit follows | It is true, and gains nothing: the notice waits for the same two syncs, and then for a frame as the record did. |

So a sync must begin after the write. Two ways to make that the only one were measured.

**A sync of its own, beside the running commit.** A small file would note the last number, which makes a later gap true. I measured the syncs before building that: on ext4 on a loop device, whose backing file served one request at a time,
as a card without a command queue does. One thread committed without a pause, and 25 warnings came at random times. No real card was measured.

| a write and a flush take | warnings that wait over 470 ms | with a sync of their own | the median `write`, in ms |
| --- | --- | --- | --- |
| 300 and 0 ms | 11 | 12 | 455, then 778 |
| 150 and 150 ms | 11 | 24 | 453, then 790 |
| 0 and 300 ms | 13 | 10 | 475, then 733 |

The second sync queues behind the first, and then holds up the next commit. It would gain nearly all on a disk that syncs side by side, as the simulator's or a sleeping library's would. It was not built.

**A disk that rests** (407862be, reverted). Commits that only brief values or received bytes ask for wait for one or three commits' time, so that a warning more often finds the disk idle. Fsyncs take 300 ms, and the seeds are 9301 to 9303.

| late | no rest | one commit's time | three |
| --- | --- | --- | --- |
| `kestrel-short` | 215, 259, 339 | 236, 198, 309 | 168, 305, 318 |
| With right clocks and ten times the warnings | 1,370, 1,409, 1,675 | 1,209, 1,373, 1,419 | 1,197, 1,212, 1,380 |
| With right clocks, twice the warnings, and only poses beside them | 312, 325, 431 | 191, 262, 277 | 84, 89, 230 |
| The slowest `write` | 600 ms | 900 ms | 1,500 ms |

Kestrel's other writes keep the disk busy anyway. And a program that waits for each pose's `write` would write a half or a quarter as many. So warnings still wait for two syncs.

## What stands in the way of no late pose

| `kestrel-short` at 300 ms without warnings, with 1 and 2 | late |
| --- | --- |
| As it is, of 107,220 | 74, 63, 202 |
| Nobody sleeps, of 174,888 | 39, 53, 112 |
| Right clocks, with all three changes | 20, 30, 87 |

- **The team's first meeting,** once in its life. The disks have no ceiling for the others' clocks, no notes of rivals, and a hold whose end is not durable.
- **A node that wakes alone, and then meets a faster clock.** It must save that version before it shows it, or a write after a crash could lose to a value that it has seen. That is the running commit and one more.

| cure for the second | why not |
| --- | --- |
| Save the fastest clock's lead over the wall clock | A wall clock that is set during the sleep then puts the next restart ahead of every clock, and the team follows. The manual allows 4 s. Not built. |
| A minute of headroom on slow disks | The same, after every short power cut. |
| The writer follows a faster clock only once its ceiling does | It would spare the woken node's own poses, and not those that it reads. Not built. |

`slow-disk-meets-faster-clock` shows it. The shares at 300 ms are also 1 to 2 points below those at 5 ms, which I did not trace. Claims and acknowledgements still wait for the disk.
