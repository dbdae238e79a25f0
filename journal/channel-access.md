# Who sends when

The turns, rumours, searches and windows of this entry were replaced by [one scheduler](scheduler.md).

Figures are from `rille sim`. Tuning used seeds 11 and up, often one to six of them, so differences under about 2%
are noise. Mixing improved during the same hour, so compare figures only within one table.

## The problem

The first design paced each node's own share by the measured wait, and bulk rode in the frame of each pose. The
airtime account showed 12 to 17% idle at a mean wait of 1.5 frames, because independent senders arrive in bursts.
Pure integral control oscillated, and a strong proportional term was worse than a weak one.

## Turns against pacing

Pacing is in commit `b128438` (`crates/core/src/link/pacer.rs`). Commit `e50af4e` replaced it. Seed 11, the same
mixing code on both sides. The light backlog is `backlog` for 90 s with 200 records a rover.

| | pacing | first turns | turns, poses held |
| --- | --- | --- | --- |
| light backlog: Mbit/s, idle | 3.51, 15.3% | 4.02, 7.1% | 4.39, 1.5% (seeds 11 and 12) |
| `kestrel-short`: delivered, idle | 0.575, 16.6% | 0.638, 7.6% | 0.664, 5.8% |
| `patchy-short` | 0.706, 12.4% | 0.703, 8.8% | 0.742, 7.3%, one late record |
| `tube-short` | 0.374, 15.1% | 0.397, 8.1% | 0.408, 5.6% |

Turns won. A turn is one frame. Each node has a ticket, which its frames carry, and counts the turns before its own.
Each frame that is heard resets the estimate of when the channel frees. There is no token to lose: a lost frame or a
dead node costs one frame's time. Without broadcast a node hears too little, and the same code is plain pacing.

Thought through and not built: long turns for one sender (every other pose then needs its own frame, about 10% of the
air); naming the next sender in each frame (a pose that jumps the queue makes a second token); slots on a common clock
(every bid would have to reach the whole team).

Holding a pose for the node's turn, up to 80 ms, mattered as much as the turns: poses that jump the queue made most of
the waiting. Letting a pose take a turn early was best kept small (two rounds early: 3.86 Mbit/s; one: 4.15; with
holding, one: 4.33, a quarter: 4.38).

## Hidden nodes

Turns order only those who hear each other. For the rest each frame is *stretched*: counted as longer than it is, by
an amount that follows the measured wait and that neighbours average. The first version had late records in
`patchy-short`. The traces showed why: on a jammed channel a node hears nothing, so its measured wait stays short and
it keeps sending. Six seeds; a long wait is a frame that a listener saw wait over 200 ms.

| | delivered | long waits |
| --- | --- | --- |
| stretch alone | 0.708 | 959 |
| stop sooner on a long wait | 0.696 | 793 |
| faster control | 0.700 | 623 |
| a target of 1.2 frames, from 2 | 0.681 | 129 |
| at most two frames after each frame that is heard | 0.714 | 251 |
| the same, and a frame that waited reopens less of that window | 0.740 | 34 |

The window improved both columns, so it stayed. Dropped as no gain: a floor under the stretch, weighing hidden nodes by
absolute worth, and complaints in frames of their own. A limit on how fast a share may grow fed back on itself and
starved everybody.

The window has a price. A lone sender whose two listeners are quiet and hidden from each other leaves 18% idle.

## What other sizes showed

- **20 Mbps.** The guess of 0.8 ms for each frame's overhead left 48% idle on a radio with 0.1 ms. The guess now shrinks
  while the wait is short: 49 to 86 Mbit/s of goodput.
- **32 nodes.** Beacons, once stretched, booked the channel for ever. No node looked for bulk, so none asked for turns,
  so the stretch never fell. Waiting for a turn now counts as demand, and the wait has a limit.
- **First meetings** cost bytes in proportion to the square of the team. Sending echoes more eagerly made things worse.
  Writers of time-sensitive records now greet four times as often as the rest, who wait for three rounds of greetings.
  No record was late with 24 nodes in 30 seeds. With 32 there were 5 late deliveries in 18 seeds.
- **No broadcast.** A frame to an absent peer costs four tries. A version in which only one node of each group looked
  for absent peers missed single links by over a second. Now one node of each pair tries, about every 200 ms. Greetings
  every 30 ms had jammed the start of `unicast`; they now wait for an answer, and bulk waits for them.

## Small records

In `chatter` each repair left alone in the next pose's frame, and amplification was 2.29. A node that keeps writing now
gathers, and a pause of 200 ms in its writes ends that.

| a turn needs | amplification | `picture_share` over 60 s |
| --- | --- | --- |
| anything | 2.29 | 0.987 |
| one frame, or 1 s | 2.00 | 0.978 |
| four frames, or 1 s (chosen) | 1.60 | 0.915 |
| ten frames, or 2 s | 1.56 | 0.801 |

So the air is bought with delay. Growth at 400 records and 60 poses a second in all (60 s, mean of seeds 1 and 2):

| nodes | 2 | 4 | 8 | 16 | 32 |
| --- | --- | --- | --- | --- | --- |
| amplification | 1.38 | 1.43 | 1.54 | 1.81 | 2.63 |
| control share | 0.009 | 0.025 | 0.050 | 0.081 | 0.142 |

With 32 nodes that load is too much: half of it had arrived at the end, and three deliveries were late.

## Against the baseline build

`delivered_share`, mean of seeds 1 to 3, at commit `c928847`. In brackets: late deliveries in all three runs.

| scenario | baseline | turns | scenario | baseline | turns |
| --- | --- | --- | --- | --- | --- |
| `pair` | 0.593 | 0.681 | `fast` | 0.309 | 0.969 |
| `crowd` | 0.077 (16,555) | 0.143 | `night` | 0.338 | 0.637 |
| `chain` | 0.341 | 0.445 | `sizes` | 0.034 | 0.202 |
| `roaming` | 0.511 | 0.786 | `casualty` | 0.249 | 0.481 |
| `lossy` | 0.505 | 0.928 | `unicast-outages` | 0.922 | 0.950 |
| `bursty` | 0.677 | 0.977 | `unicast-patchy` | 0.953 (30) | 0.996 |
| `narrow` | 0.509 | 0.753 | `alarms` | 0.390 (20) | 0.769 (2) |
| `slow` | 0.966 (4) | 0.938 (1) | | | |

`slow` delivers less than the baseline: more of its air goes to repeats. Later changes took it to 0.915 (seeds 11 to 28).

## Two stalls that only the tests showed

A lone sender with one quiet listener used a fifth of an 8 Mbps channel: the window waited for frames that the listener
sent twice a second. The window now applies only with hidden nodes or time-sensitive traffic about. And a lone listener's
small holes never added up to a frame's worth of offers, so the sender never asked for turns. The eight-hour shifts, the
peers' table and the real runs in `docs/performance.md` were measured at `ff26829`, just before these two changes.
