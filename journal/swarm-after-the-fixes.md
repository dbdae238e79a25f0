# The swarm after the fixes of 0.5.0

The aim was 10,000 new seeds for each focus with no violation other than lateness. It was not reached: each of the last ranges has the
failures below, and the default focus had the time for only 1,500. The machine was shared, at a load of 13 to 98.

| focus | range | on | late only | other violations |
| --- | --- | --- | --- | --- |
| contacts | 1 to 2,000, the first | about `00b1263` | 0 | 11 |
| contacts | 11,000,000 to 11,002,999 | about `ceb8245` | 0 | 12 |
| contacts | 12,000,000 to 12,003,999 | about `f81b0ab` | 0 | 8 |
| contacts | 13,000,000 to 13,009,999, the last | about `ac93e6f`; from 13,006,000 `a8485a7` | 0 | 2 |
| disks | 11,000,000 to 11,009,999, the first | three builds from about `00b1263` on | 20 | 1 |
| disks | 13,000,000 to 13,009,999, the last | about `ac93e6f`; from 13,006,000 `a8485a7` | 14 | 2 |
| default | 11,000,000 to 11,000,999, the first | about `00b1263` | 19 | 2 |
| default | 13,000,000 to 13,001,499, the last | about `ac93e6f` | 16 | 0 |

The earlier ranges found [a stale bid](bugs/radio/stale-bid-starves-neighbours.md), [a repeated deletion](bugs/values/copy-repeats-deletion.md),
[an answer for the wrong boot](bugs/values/level-answer-for-last-boot.md), faults of full disks, and two [wrong checks](test-corrections.md). Seed
11000571 of the default focus, a needless `OverRate`, passed after a change of timing and was not traced.

## What the last ranges still show

| seed | what happens |
| --- | --- |
| disks 13004759 | With one of five nodes dead and another on a new log, a newcomer's `Mine` is never answered, and the case never settles. Not traced. |
| disks 13008512 | A wait for an emptied node ends `expired`, since that node has skipped what was pruned. The manual allows it, and [the checker now does](test-corrections.md). |
| contacts 13000662 | The case ends while a subscriber still waits for an earlier run, so its mirror lags. Played on, it has the value 0.5 s later. [Corrected](test-corrections.md). |
| contacts 13002255 | A hold's end copies a deletion and the value that followed it, in that order. The checker took the copy for a later deletion, which a crash had cut off. [Corrected](test-corrections.md). |
