# Teams that split on one channel

## The problem
The late records of `patchy` came from groups that had lost touch ([serial-radio](serial-radio.md)), and were too rare to work on: seed 11 had 6 in one build and none in the next.
So Kestrel's team was played in workloads where that is common, on the default radio:

- **Meetings:** four pairs that are together for 25 s in every 90, for 15 minutes.
- **Shuffles:** new random groups every 3 to 9 s, with three times the fine tiles, for 400 s.
- **Pairs:** the test `no_pose_is_late_when_a_busy_team_splits_into_pairs`. 0.5.0 has 12 late records in it.

Traces showed three causes.

1. A whole team's load stands at two, because its slots hold it back. After a split each group has all of the slots, so together they asked for twice the air.
2. A node counted only the frames that it heard against its own radio's queue. It handed over a frame every 13 ms while one left every 70.
3. The listener's report of that queue waited in the radio too, and was then averaged. The sender believed in 35 ms while its frames waited for 330.

## What was tried
Late records in a run, as a mean of two to five seeds. They come in clusters, so figures under two cannot be told apart.

| design | meetings | shuffles | what else happened |
| --- | --- | --- | --- |
| As it was | 26 | 21 | |
| The load falls at a split, and a quicker mean of the wait | 3.8 | | |
| Those, a cut of the load at each long queue, and no rise during slow start | 0 | 0.3 | Its cost elsewhere was not measured. |
| *Contention:* each own frame is taken to wait as long as a neighbour's did in silence | 0.5 | 3.3 | |
| That, between guarded slots too, and the fall at a split | | 0 | `jitter` delivered 2.4 points less, and `tube-wifi` 0.9. |
| With a margin for usual waits, a load that returns with the teammates, and a charge for frames that have left | | 0 | On a chain that loses 40% it held back retransmissions: 15 late, where a test allows 8. |
| The same for bulk alone | 0 | 1 | |
| And contention added to the queue that sets the load | | 0 | `jitter` fell from 50% delivered to 8%. Less traffic shows less jitter, so more of it passed for contention. |
| That, doubling the queue at most, and holding no frame back | 2 | 0 | `chain` fell from 46% to 41%. |
| **That, only for nodes whose bids are unknown, and holding bulk back** | **0** | **0.25** | `chain` 47%, `jitter` 49%. |

Without the fall at a split and the serial radio's short mean, the third design from the end had 3 late records in eight runs of shuffles and pairs, and none with them.

A chain of four that loses 40% took lost frames for contention. On 64 seeds it carried 3% less, with 16 late records against 13, and its test counted 9 where 8 are allowed.
So contention is not measured where 30% of the tries fail.

## A helper that never spoke
The new timing made a record late in swarm seed 18, on a link that loses 60% in bursts. Its origin tried 27 times, at last 4 ms apart. Each copy put off the help of a
neighbour whose link was clean. The first helper now leaves no gap once three rounds have failed.

## What it costs
The final form had no late record in four new seeds each of meetings and shuffles. These are picture / delivered on seeds 11 and 12.
The second column has all other changes since af501517 too, and two seeds cannot tell half a point of delivery from chance.

| | af501517 | with it |
| --- | --- | --- |
| `kestrel-short`; `kestrel-wifi` | 77.9 / 69.1; 78.0 / 69.0 | 78.1 / 68.2; 77.8 / 68.4 |
| `patchy-short`; `patchy-wifi` | 88.1 / 86.2; 87.9 / 86.0 | 87.8 / 86.1; 87.6 / 85.7 |
| `tube-short`; `tube-wifi` | 70.0 / 45.0; 69.4 / 44.0 | 69.7 / 45.1; 69.1 / 43.3 |
| `jitter` | 72.0 / 50.3 | 71.8 / 50.6 |
| `laggy` | 72.5 / 53.4, 1 late | 72.1 / 51.9, 4 late |

## What is left
Four other runs of shuffles had one late record, which was not traced. In earlier ones six nodes had frames waiting. The radio draws among those at random, so one may wait 400 ms for two turns.
No whole shift has been played with the last design, whose runs also had two constants that [were left out](air-account.md).
