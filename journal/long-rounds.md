# Long rounds for crowds

A crowd now lengthens its round in a [calm](#the-design-that-was-merged). A first design went by the team file, and made other teams late. [Where the air goes](crowd-air.md) has the results.
Figures are picture / delivered in percent, from `rille sim`. One seed moves them by about two points.

## The bottlenecks

- **On a serial radio,** guards leave a quarter of the air idle, and the headers and feedback of small frames take half.
- **With carrier sense,** bulk makes way too often. At a loss that persists 30% of the time, any pose that is unacknowledged after 250 ms pauses it, and with five neighbours that is common.
  Without that pause alone, seed 1 went from 52 / 20 to 56 / 29, with one late pose.
- **When links return,** each node knows few bids and has a frame of its ration saved up. All send at once, and the queue reaches 240 ms before anybody hears of it.

## The first design

1. The round grows until a home slot for each node takes 30% of it: up to 150 ms, or 210 ms on a slow serial radio. Such a round is *long*.
2. In a long round a serial radio has no guards, and entries of the table are told once.
3. A lone record stops bulk only after two misses. With two helpers, its tries come in the last 150 ms.
4. Helpers join sooner, and a greeting that a record waits for leaves outside the slots.
5. When links return, the nodes begin their bulk in turn, and more slowly.

The first rule still goes by the team file, and the guards of 9 to 13 nodes at 1 Mbps still go by the team's size.

| scenario | before | late | after | late |
| --- | --- | --- | --- | --- |
| `platoon`, seeds 140001 to 140003 | 39.5 / 7.8 | 0 | 57.7 / 29.8 | 0 |
| Its thin ring, on the same seeds | 32.3 / 10.3 | 10 | 36.4 / 13.9 | 5 |
| `platoon` with carrier sense, seed 1, nearly the last build | 52.1 / 20.5 | 0 | 65.0 / 49.3 | 0 |
| `all-each-16`, seed 1, before helpers joined sooner | 60.4 / 37.0 | 0 | 61.6 / 40.4 | 2 |
| `hops-total-32`, 30 s of seed 1, the same build | 63.3 / 73.5 | 0 | 63.4 / **66.2** | 0 |
| `large-team-meets`, seeds 1 to 3 | | 65 | | **6,206** |

`kestrel-short` and `n4` had the same figures as before on seed 11. With helpers joining sooner, `all-each-16` had no late record on seeds 1 to 4, and 57.2 / 34.2, which is hardly a gain.
Connected claims in `platoon` take 4.1 s at p95, against 5.5. The goal is 3. Before the patch the ring had only 2 late records on seeds 1 to 6, so three seeds settle nothing there. The swarm was not played to its end.

## Each of its changes, on seed 1

| change | result |
| --- | --- |
| A round of 190 ms alone, with carrier sense | 52 / 20 to 58 / 29 |
| Then no pause for a lone pose | 62 / 42, 2 late |
| Or then fewer tries | 61 / 35, 1 late |
| Both, with other small changes | 68 / 58. With poses at 5 Hz such a round had 30 late records in a minute, and one of 150 ms had none in 30 s |
| Serial, all changes, `round` of 0.16, 0.19 and 0.23 | 59 / 30, 61 / 33 and 62 / 34, with the unsound short headers below |
| No table, or fuller home frames | 8 and 4 points less delivered |
| Bulk begins in turn, on a ring whose links fail every 4 s | Tenths of a second with over 150 ms of queue: 19 to between 3 and 8. Before the patch, 8 |
| The same as a debt of the pacer | Still 19, because the ration passes that by |
| A cap on bulk by the share of known bids | No gain |
| Short headers once all that are heard have been met | **Unsound.** A stranger cannot read them, so first meetings took over a second |

## Why that was not merged

A second model drew 40 teams of 9 to 20 nodes, and played one seed of each. Twelve had more late records, and one had fewer.

| scenario | late, before and after | cause |
| --- | --- | --- |
| `slow-line` | 0, 85 | Mostly the dropped guards: 3 with them. They probably ration reports and relayed parts on a channel that has no air to spare |
| `two-groups` | 381, 1,069 | The same: 546 with guards |
| `split-and-join` | 1, 109 | Not proved. Its frames collide, yet 85% left unguarded, against 43%. The radio seems to be taken for serial |
| `large-team-meets` | 65, 6,206 | Hasty greetings and the long round. Without the first, 339 and 790 on two seeds |

So `few_poses_are_late_when_32_writers_start_together` fails with the patch. `teammates_that_leave_together_do_not_slow_the_retries_on_a_lossy_link` failed too, just at its limit.
It has no broadcast, and was not run without the patch. The patch's own two tests have not been seen to pass in their last form.

## The design that was merged

The wrong guess was that the team file can say when a long round is safe. The rules for lone records and for bulk's start need no long round, and [went in by themselves](crowd-meetings.md).

| option | verdict |
| --- | --- |
| A word in the clock, by which all lengthen the round together | Not built. Between guarded slots, any node that missed it would destroy frames. |
| **Only open slots are ever long, and each node judges by itself** | Chosen. Open slots merely spread frames out, so nodes that differ harm nobody, and the wire is unchanged. Hidden nodes with collisions keep the short round. |

These are the useful air and the delivered share of `platoon`'s first 100 s, on two seeds. Each row adds to the last.

| | useful | delivered |
| --- | --- | --- |
| Before | 14.1 | 6.0 |
| The rules for lone records | 19.0 | 8.6 |
| No guards in a calm | 26.6 | 19.2 |
| And a round of 210 ms | 31.3 | 22.2 |
| As merged, with the test of bulk's share, and without three small rules | 29.6 | 20.2 |

Those three were the frugal table, sooner helpers and holding repeats for the home slot. Each gained under a point of air by itself. A round of 170 ms lost 2.4 points, and letting a new pose wait 180 ms lost 1.9.

**What shows a lack of air.** `slow-line` had 1 late in three seeds with guards, and 38 without.

| test for spare air | late in 16 seeds, against 14 with guards |
| --- | --- |
| The pacer's load is over 0.7, with a wait that doubles after each relapse | 27. Behind guards there is no queue, so the load rises whatever the air. |
| **Bulk has 15% of the air of the frames that a node sends and hears,** and the load starts from 1 | 11 |

**A meeting passed for a serial radio,** which is why `split-and-join` had lost its guards. Nodes that have yet to greet each other wait for each other's frames, and seem hidden. In a crowd such a pair now counts only if it is still hidden 700 ms later.

**Collisions among neighbours.** With carrier sense, a queue of 23 ms is about nine small frames in as many radios, and a fifth of all frames collided. That brought tries, and so more collisions.
Twenty-four nodes in range, with poses at 10 Hz, had this useful air on two seeds:

| the queue's target, in frames | without parity | with parity |
| --- | --- | --- |
| 1.8 | 19.2 | 13.8 |
| 0.7 or 0.75 | 25.8 | 30.8 |

So among over ten nodes in open slots the target falls with their number. On a serial radio that cost `all-each-16` under a point of air, and `throng` nothing that could be seen.

## Other teams

Twenty drawn teams of 9 to 32 nodes served as a guard, with joins, splits and outages. A second model drew 26 more, which had 100 late records before this and [parity](parity.md), and 40 after. Four of them lost 2 to 4 points of air on one seed.

`split-and-join` is worse than with the cure for meetings alone: 15 late for 10 in ten seeds, and 17.9% useful air for 20.6. That is not traced. The first design had 109 late in one seed.

## What stands in the way

- Between guarded slots on a radio with collisions the round stays short. `platoon` with carrier sense has 55.1 / 26.9, from 49.5 / 19.7. The first design had 65 / 49 on one seed.
- When hidden nodes first appear, a crowd takes over a second to guard its slots, and records are late meanwhile.
- Long lines, slow claims in large teams and floods are untouched.
