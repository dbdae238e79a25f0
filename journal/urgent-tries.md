# How many tries a time-sensitive record gets

With home slots every node sends a frame in each round, so a ride is nearly free and a frame of its own is dear, and among hidden nodes
it collides. The rules of [urgent.md](urgent.md) assumed the reverse. They had a table of twelve ages, scaled by loss, by helpers and by
the crowd, with danger, rescue and three budgets on top.

## The design

A delivery needs 10 / -log10(loss) tries. Rounds until the deadline, common neighbours and the listener's own missed frames count
towards them, and only the rest get frames of their own, as late as they fit. Helpers are ranked by their links to the listener, and two
join for each try that it has missed, up to six.

| seed 1 unless told | the old rules on the first scheduler | now |
| --- | --- | --- |
| `kestrel-short`, air for parts | 3.6% | 3.4% (seeds 31 to 33) |
| `patchy-wifi`; `tube-wifi` | 5.7%; 4.6% | 5.5%; 4.4% (seeds 31 to 33) |
| `throng`: delivered, late of 1,113,799 | 0.078, 32,146 | 0.439, 1,903 |
| `star-wifi`, late | 50 of 54,394 (seeds 4 to 8) | 1 of 32,609 (seeds 31 to 33) |
| `faint`: delivered, late of 101,598 | 0.199, 65 | 0.200, 18 |
| `laggy`, late | 0 of 42,832 | 4 of 108,794 (seeds 31 to 33) |

The scheduler changed between the two columns too, so these gains are not this design's alone. Its own share was not measured apart.

## Halving and doubling

Thirty constants of the first version were each halved and doubled, on one seed of two minutes of `kestrel-short`, `patchy-wifi`, `alarms`
and `laggy`, and on two cases of `tests/deadline.rs`. One seed shows only large effects: up to six late deliveries came and went by chance.

| constant | effect | outcome |
| --- | --- | --- |
| The gap between frames of their own, 0.3 rounds | Doubled: 14 late in place of 4 at 40% loss. Halved: 2 | Halved |
| How early they may start, 250 ms | Halved: 15 late there. Doubled: 0, but `patchy-wifi` delivered 0.66 in place of 0.75 | 400 ms, with the shorter gap |
| When help starts, 1.7 rounds | Doubled: 14 late in `patchy-wifi`, and parts took 4.6% of `kestrel-short` in place of 3.5% | Kept |
| The nines, 10 | Halved: `laggy` delivered 0.42 in place of 0.38, with a p99.9 of 402 ms in place of 339 | Kept |
| The share for help that may not be needed, 3% | Moves `alarms` and `laggy` by 1 to 2 points of air each way | Kept |
| The budget for frames of their own, and its burst | None when doubled | Deleted: the scheduler limits them |
| The bytes of a stream that wait for the home slot; the step at which helpers join; their turns | None | Deleted |
| The weights of a helper, of latency and of a missed frame | Within the noise | Now 1, and no constants |
| The spare share and its burst, the credit, the pause share, the flight, the help window | None here, since these runs do not reach them | Kept as bounds |

`urgent/` has 69 named constants, where it had 63. Of them 22 are new, for overload, coding and reports.

## What failed

- **Helpers in proportion to the crowd.** Copies crossed in the queue: help took 23% of `throng`, and 76,764 deliveries were late.
- **Pausing bulk for any version that a neighbour had missed.** `lossy` fell from 0.97 to 0.77. Pausing for any missed record of 250 ms
  left a fifth of the air idle beside poses at 2 Hz.
- **More frames of their own for a neighbour that keeps missing.** In `star-wifi` they collided, and then kept the part out of the home
  frame, which does not: 90 late in five seeds, against 44.
- **Finishing a value of many parts as overflow.** Denials outran the sender's own queue, and 200 of 1,074 deliveries were late. The cause
  of the few that were late before was that each frame of a burst counted as a wait in the scheduler.
- **Asking about replication ahead of the parts.** The question named a version that had not arrived, and waits expired.

## Not built

Acknowledgements take 9% of the air with 32 nodes, a byte for each origin in each frame. Four bits would save about 3.5%, but a burst of
16 lost parts would then pass for received. In `faint`, help takes a sixth of the air, and it delivers 0.20 against the control's 0.29.
