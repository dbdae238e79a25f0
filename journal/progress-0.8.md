# Progress towards 0.8.0

## Losses and wrong answers

The 34 rows that 0.7.0 listed are gone, and so are all but one of the 25 that independent tests found afterwards. Two of those became assumptions with an independent ruling: [a cut reply](impossible.md#a-filter-that-has-closed-its-input), which now says so, and a bridge that DDS does not reach.

The one that is left is `dd conv=notrunc` after a power cut. Only a second sync of each commit shows it for certain, and syncs are what makes 150 teams late: [tail-room](tail-room.md).

## Goals

Shares are picture / delivered, on modelled radios. They were taken shortly before the last mends, and have to be taken again on the final code.

| | 0.7.0 | now | goal | entry |
| --- | --- | --- | --- | --- |
| Late with 150 teams, three runs | 127,577; 21,534; 16,908 | 0; 32; 15 | 0 | [hundred-fifty-teams](hundred-fifty-teams.md) |
| A node's processor time; the runner's | 1; 1 | 0.86; 0.77 | 0.6; 0.5 | [where-the-time-goes](where-the-time-goes.md) |
| `quarry`, `quarry-wifi` | 22 / 3, 23 / 4 | 40 / 67, 38 / 60 | 39 / 75, 37 / 68 | [pipes](pipes.md) |
| `orchard`, `ridge` | 59 / 26, 52 / 7 | 72 / 70, 86 / 82 | 72 / 70, 88 / 90 | |
| `routed-mesh`, `access-point` | 53 / 13, 56 / 17 | 70 / 61, 70 / 61 | 68 / 60, 71 / 65 | |
| `throng`, `all-each-16`, `platoon` | 55 / 36, 57 / 35, 44 / 8 | 79 / 84, 60 / 42, 60 / 30 | 82 / 90, 62 / 48, 61 / 35 | [crowd-air](crowd-air.md) |

## Not built

- One meaning of `to` for `latest` types, with `NotHeld` and wants from outside it.
- `rille team upgrade`. Nothing is promised of it.
- A cap on what Rille takes, other than a declared rate, and a test beside a video stream. A record for several nodes still crosses a slow hop once for each.
- `Flood`, `AfterCommit`, `Retry`, the split of `Store`, one Python rig, and the shorter manual.
- [Gathering frames](gathering.md) is written, in `patches/`. It saves 15% of a node's time, and costs Kestrel 0.001 of its picture.

## To trace

- With the default rate, a real routed mesh had 0.29 to 3.08 Mbit/s: [auto-start](auto-start.md#as-the-default). A neighbour whose frames outrun the nominal rate could forbid that finding.
- With pipes, Kestrel's short shifts delivered 61.8, 40.6 and 80.7, against 62.1, 41.1 and 80.6. Three seeds do not tell that from chance, and no whole shift has been played since.
- `bulk_makes_way_for_a_large_record` and `a_rate_that_is_not_declared_is_measured` fail on some other seeds, so a change that only reorders events can turn them red.
- Seeds 30 and 59 of the conflicts' focus are [less late](bugs/time-sensitive/small-unicast-team-is-late.md), and are still left out of its count.

## What the checks lack

- Most new scripts have run a few times, and not ten.
- `test_a_file_survives_kills_at_both_ends` timed out in two runs at a load of over 100. At 41, twelve variants took 10 to 20 s of its 60. The cause is not traced.
- At a load of 160, `bridge-volatile-misses-second-publisher --busy` once gave a frozen subscriber the newest message twice. That is not traced.
- One audit with `--mixed --unicast` drained slowly on a busy host, and was cut off without a verdict: [record-check](record-check.md).

## 150 teams

[Their entry](hundred-fifty-teams.md) has today's figures. Before the longer lease, and with a second sync of bulk `latest` writes, the first fixes (bfd68056) were worse than 0.7.0 on every seed:

| seed | late, 0.7.0 | late, with the fixes | `picture_share` | processor time, s |
| --- | --- | --- | --- | --- |
| 130100 | 17,498 | 29,039 | 0.628; 0.616 | 3,297; 3,364 |
| 130300 | 4,666 | 6,449 | 0.619; 0.618 | 3,344; 3,351 |
| 130500 | 7,567 | 17,975 | 0.631; 0.617 | 3,332; 3,363 |
