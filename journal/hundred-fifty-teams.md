# 150 teams in time

This follows [node-cost](node-cost.md). The goals were no late record with 150 teams, 0.6 of a node's processor time, 0.5 of the runner's, 13 GB a day to flash,
and under 10 wake-ups a second for an idle node. **Only the first is met,** in [three runs on a quiet host](#the-release-candidate) and with no slack.

## What is in the product

| change | by itself |
| --- | --- |
| [A lease that lasts for seconds](version-limits.md#limits-that-rise) | In a test, a node that writes and receives values ends 3 to 9 leases in 30 s. It was one a second. |
| No checkpoints for time-sensitive records, and the first after a rest without a timer | Not timed. Its prototype took 0.95 of a node and 0.91 to 0.95 of the runner. |
| The runner: a waker for each activity, a handle for each process, `sendmmsg`, and a slower tick | Not timed. Its prototype, which also changed the radio's timing, took 0.96 to 0.98. |
| No look for bulk while no teammate may lack any | An idle node's main thread wakes 17 times a second, from about 29. One run. |

Of those 17, 14 are teammates' beacons. Under 10 needs slower beacons, or beacons in one round that are read together. Neither was built.

On journalled ext4 on a loop device, the first three took a node from 15.7 and 14.9 GB a day to 10.8 and 10.8 (two teams, 60 s, two seeds). But the host's load was over 90, and only a tenth
of the bulk was delivered, so a node with its whole load [writes more](#wear-and-wake-ups).

## 150 teams

Three runs each of 120 s of `kestrel-short`, alternately on 32 cores, in release builds, with 1.8 million deliveries. Each cell has 0.7.0, and then 8d9d4a4c.

| seed | late | urgent p99, ms | `picture_share` | a node, % of a core | processor time, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 140100 | 68,645; **76,468** | 647; 803 | 0.608; 0.614 | 2.11; 2.12 | 3,292; 3,237 | 23; 53 |
| 140300 | 86,211; 6,657 | 671; 424 | 0.602; 0.631 | 2.11; 2.03 | 3,313; 3,241 | 42; 21 |
| 140500 | 38,209; 445 | 565; 304 | 0.597; 0.627 | 2.14; 2.08 | 3,350; 3,293 | 28; 2 |

The first run is worse, with a p999 of 7.2 s against 1.0 s. No run broke another promise than P6. The processor time hardly falls, perhaps since a full host does as much as it can, and more was delivered.

By the host's clock, the first two runs were worst in seconds 19 to 22, just after the last team has started. The third had 111 late in second 20, and 300 in seconds 122 to 124. In those seconds of the first run the host withheld 2.3 to 3.9
of the 32 cores. In the other two it withheld at most 0.3, and the processors were 86 to 89% busy, so those records are late by the nodes' own demand. Some task waited for the disk all the time.
No single record was traced, so the shares of the disk and the processors are not known.

## Gathering frames: built, and left out

A rule in the core lets frames wait in the socket for the next wake-up, and at most 50 ms, on a busy broadcast radio of up to 2 Mbps. The simulator plays it. It is off among hidden nodes, and `tube-short` gave the same figures.
The first form, with the first three changes above, took 0.82 of a node's time and 0.88 to 0.91 of the runner's (two teams, two seeds, dev builds side by side at load 60), and a rover's wake-ups from 120 to 82 a second.
The later forms gather less, and were timed only on an overloaded host.

| form, in `kestrel-short` | seeds | `picture_share` | urgent p99, ms | claims p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 1. Senders make all last tries 50 ms earlier | 4 | −0.0047 | +19 | +60, +176 |
| 2. Only those of large records, and a listener watches after 230 ms of a neighbour's silence | 4 | −0.0031 | +16 | +59, −44 |
| 3. It also watches for 300 ms after a claim message of its own | 9 | −0.0022 | +14 | +41, +164 |
| 4. It also takes the unvouched fifth off a frame's wait | 9 | 0.0000 | +14 | +36, +68 |

A claim's p99 is the mean over seeds, with about 15 claims each, so it is rough. That fifth is what the daemon adds to an arrival against slews of the wall clock. It passed for a queue, which cuts frames short.

The fourth form meets the limits in Kestrel, but not elsewhere. On six seeds of 90 s, `picture_share` fell by 0.004 in `lossy` and by 0.003 in `alarms`, and the claims' p99 rose by 234 and 136 ms.
With the third, one warning in `alarms` (90 s, seed 140003) came after 502 ms. It was not traced. The last call leaves 15 ms, so any try that is gathered then is late, and the silence probably does not catch every such case.

The ride, in which received claims wait for the next pose's commit, was not built. Its prototype cost claims 143 ms, and the limit is 100.

A fifth form has [its own entry](gathering.md).

## The benchmark with turns at the disk

Three runs each of 120 s of `kestrel-short` with 150 teams, alternately on 32 cores, in release builds. Each cell has 6b5e05c5, and then the code with [turns at the disk](disk-turns.md) and [the plain transport](plain-transport.md), which is also before pipes and parity.

| seed | late | urgent p50 and p99, ms | `picture_share` | connected claims' p50, ms | a node, % of a core | the runner, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 170100 | 127,577; **0** | 226, 773; 62, 218 | 0.603; 0.647 | 1,500; 274 | 2.08; 1.80 | 677; 516 | 59; 14 |
| 170300 | 21,534; **32** | 185, 516; 68, 237 | 0.610; 0.640 | 1,140; 325 | 2.13; 1.86 | 706; 546 | 14; 84 |
| 170500 | 16,908; **15** | 192, 496; 65, 225 | 0.607; 0.640 | 1,220; 307 | 2.12; 1.82 | 687; 544 | 10; 50 |

Of the 47 late records, 36 fell in seconds in which the host withheld 1.5 to 4 cores, and 11 in one where it withheld none. They were not traced singly. A node's peak memory rose from 22 to 25 MB.

**The goals are still not met.** A node takes 0.86 of its time and the runner 0.78, while more is delivered. On a slower machine, 150 teams had 4 and 10,678 late, and 200 had 5% late: see [where the time goes](where-the-time-goes.md#after-the-turns).

## With pipes and parity

The same on the product of 7d1eabc8, by `bench/host/summary.py`. Each cell has 6b5e05c5 first, here and below.

| seed | late | urgent p50 and p99, ms | `picture_share` | connected claims' p50 and p99, ms | a node, % of a core | the runner, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 210100 | 515,452; **37** | 356, 1,510; 67, 231 | 0.576; 0.640 | 2,290, 7,990; 329, 1,020 | 2.13; 2.07 | 686; 547 | 107; 38 |
| 210300 | 62,790; **2** | 222, 620; 63, 224 | 0.611; 0.657 | 1,450, 4,160; 285, 1,200 | 2.18; 1.90 | 702; 524 | 5; 8 |
| 210500 | 15,704; **0** | 189, 489; 60, 216 | 0.615; 0.648 | 1,150, 3,370; 261, 865 | 2.16; 1.78 | 665; 487 | 3; 1 |

All 37 fell in one second, in which the host withheld two cores. I read five of those records, whose writes had taken 171 to 626 ms. The 2 are one pose, whose write took 432 of its 509 ms, while some task waited for the disk 66% of the time.
So what is left is still the writer's commit, and I saw no small cure. The worst team wrote 127 MB in place of 97, while 13 to 27% more was delivered.

## 200 teams in the guided build

6b5e05c5 has a release build, and 6dbd74a0 [a guided one](guided-build.md), which took 8 minutes.

| seed | late, of 2.4 to 2.5 million | urgent p50 and p99, ms | `picture_share` | connected claims' p50, ms | a node, % of a core | the runner, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 212100 | 1,320,874; **453** | 536, 26,400; 92, 281 | 0.576; 0.636 | 3,690; 518 | 1.65; 1.54 | 743; 580 | 57; 17 |
| 212400 | 1,290,287; **6,231** | 527, 34,200; 99, 379 | 0.570; 0.624 | 3,530; 595 | 1.68; 1.57 | 794; 601 | 46; 34 |
| 212700 | 1,299,939; **300** | 515, 23,100; 92, 279 | 0.587; 0.647 | 3,440; 528 | 1.69; 1.54 | 772; 587 | 15; 16 |

The old nodes are starved, so their processor time is no measure. They also broke `service` 66, 87 and 9 times, and the new ones never. In each of the 15 late records that I read, the write had taken 418 to 650 ms.

## Wear and wake-ups

These ran on 32 cores beside [a team of 128](large-team-on-one-host.md), which nearly filled them. None of their records was late.

| | first seed | second | third | goal |
| --- | --- | --- | --- | --- |
| GB a day to journalled ext4 on a loop device: two teams of `kestrel-short` without sleeps, 60 s | 19.2; 16.6 | 18.0; 15.1 | 21.4; 18.1 | 13 |
| An idle node's wake-ups a second, in all threads | 27.9; 18.2 | 28.3; 18.2 | 27.4; 18.3 | under 10 |
| `casualty`, 8 teams: p99 and maximum of 386,500 poses and warnings, ms | 219, 370; 220, 374 | 219, 404; 219, 380 | 218, 383; 219, 401 | |
| Its 325 connected claims: p50 and p99, ms | 203, 1,210; 209, 1,180 | 196, 404; 201, 597 | 199, 488; 198, 479 | |
| Its delivered share | 0.477; 0.473 | 0.481; 0.472 | 0.482; 0.472 | |

So the 10.8 GB above were those of starved nodes. The report does not tell warnings from poses. The lower share of `casualty` is not traced.

## The release candidate

150 teams again, with aaab643f in a release build. The host withheld under 3 s in each run.

| seed | late, of 1.8 million | urgent p50 and p99, ms | `picture_share` | connected claims' p50 and p99, ms | a node, % of a core | the runner, s |
| --- | --- | --- | --- | --- | --- | --- |
| 214100 | 11,716; **0** | 121, 463; 61, 217 | 0.632; 0.652 | 795, 2,800; 267, 1,020 | 2.04; 1.91 | 667; 506 |
| 214300 | 25,310; **0** | 192, 530; 62, 221 | 0.605; 0.640 | 1,180, 3,280; 268, 952 | 2.17; 1.83 | 695; 514 |
| 214500 | 6,062; **0** | 100, 398; 60, 216 | 0.636; 0.650 | 532, 2,170; 263, 920 | 2.03; 1.83 | 671; 491 |

No promise was broken. But the slowest deliveries took 463, 490 and 378 ms, and no change since [the runs with 37 and 2 late](#with-pipes-and-parity) was aimed at them. This host was quieter.
A node takes 0.90 of its time, and the runner 0.75.

The same commit in the guided build, for 100 s:

| seed | late, of 1.5 million | urgent p99, ms | `picture_share` | a node, % of a core | the runner, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 215100 | 1,003,790; **154,275** | never; 964 | 0.536; 0.576 | 1.77; 1.75 | 512; 371 | 894; 652 |
| 215300 | 180,372; **0** | 1,280; 216 | 0.560; 0.609 | 2.06; 1.42 | 558; 369 | 146; 4 |
| 215500 | 11,863; **0** | 481; 219 | 0.591; 0.624 | 2.18; 1.48 | 574; 386 | 3; 2 |

In the first run the host withheld up to 11 of the 32 cores. Only P6 was broken then, while 6b5e05c5 broke `service` 488 times and its runner reported one violation of P5.
In the one quiet pair a node takes 0.68 of its time, against a goal of 0.45.

## Next

1. The goodput that [gathering](gathering.md#what-is-left) loses.
2. Reused segments, an idle node's wake-ups, and a profile at 20 to 100 Mbit/s. None was begun.
