# Teams of 128 nodes, and how far a pose goes

Figures are from `rille sim` on seed 11, unless they say otherwise. Lines and grids use the carrier-sense radio. The host's load was 30 to 200 on 32 cores.

## The problem

Sets and frames had 128 places, but a team file allowed 32. A distance had four bits, and `relay-line` has 21 hops. Hearing and Report each had
a byte for every node, and two items of 130 bytes do not fit a home slot. Every pose was passed on to the whole team.

## Distances

| option | outcome |
| --- | --- |
| A byte for every node in every report | Not built: 192 bytes. |
| Pages of 32 places in turn | Not built: a change would take four times as long for each hop. |
| Changes first, told twice, and eight others in turn | Chosen, for teams of over 32. |
| Count to the team's size before a node is taken for gone | Not built: at 15 s a report, an absent relay would be waited for for many minutes. |
| A horizon just past the last distance that has nodes all along the way | Chosen. A compact team still counts only to 15. |

Teams of up to 32 keep their form. The reports of `hops-total-32`, `hops-patchy-32` and `all-total-32` were the same byte for byte.
Later they took the new form too, wherever a distance is over 14.

A large team's Report has no figure for each node. A window of places in turn would give figures older than the report's age.

## `hops`

| option | outcome |
| --- | --- |
| Go by the distances alone, with no change to frames | Not built. They lag by a report for each hop, so the warnings of a node that has just woken would stop after three. |
| A count with each held part | Not built. A node could pass on a stream's fifth record and not its fourth, and the listener would wait until that expired. |
| A count in each relayed part, kept for each feed, and raised to what the node's own distance allows | Chosen. It costs a byte in relayed parts of such types. |

The first build helped only nodes that said that they heard the origin. The swarm showed that to be wrong: with `hops = 1` and losses in bursts, two cases had
late records that had none without the limit. A link now counts for as long as it does for distances, and neither case is late.

## What was checked

- `--focus hops`, seeds 1001 to 1300: one was late, and none had another violation. `--focus large`, seeds 101 to 124: none failed.
- 128 real processes in a grid, for 30 s with two writers: no violation, at most 25 MB each. The 500 ms were not judged: 2 of 882 were late, at a load of 200.
- `relay-line` on real processes for 30 s, with one relay killed and two wiped: no violation, and it settled in 104 s. 4 of 10,800 were late, at a load of over 100.

## Cost by neighbourhood

Every teammate had a home slot everywhere, and timers were set for 32 neighbours that all write. Three changes came first:

1. A silence in a crowd must be rarer before it passes for a hidden node.
2. Nodes that are far apart share home slots.
3. Beacons and summaries are timed for the nodes within two hops, and for the origins that have news.

| delivered, % | before | 1 and 2 | all three | with the longer round | goal |
| --- | --- | --- | --- | --- | --- |
| `hops-total-32` | 5.1 | 43.8 | 57.5 | 54.0, and 54.3 and 40.4 on seeds 12 and 13 | 55 |
| `hops-patchy-32` | 2.8 | | | 44.6 | |
| `all-total-32` | 29.7 | | 64.0 | 64.6 | 80 |
| `relay-line`, first 2 minutes | 7.9 | 25.1 | 50.0 | | 70 in 10 minutes |

The two middle columns also have the changes for depots, serial radios and faint links. The first change was not measured by itself.
`hops-total-8` and `all-total-8` are unchanged, at 79.5 and 93.8. The median claim in `hops-total-32` falls from 8.2 s to 1.2 to 1.5 s.

Shared slots made more poses late when 32 writers start together. These are the late ones in eight seeds of `large-team-meets`, whose test allows 319:

| shared grid | late |
| --- | --- |
| The cells of a team of eight | 859 |
| Callers keep their slots | 808 |
| And every node does, at first | 572 |
| Callers do, and slots have the size of the team's | 577 |
| And the round is as long as the team's own was, which is the longer round above | 241 |

The guess that unknown nodes' slots were the cause was wrong. Two other guesses gained next to nothing: the urgent budget for 10 nodes (56.0 to 56.4 on `hops-total-32`), and
the pacer for 16 (49.0 to 49.3 on `relay-line`).

## Where the air went after that

The traces of `rille_core::wire` and `rille_core::node::transmit` give each item and frame. Shares are of one channel, so they add up to more where far nodes send at once.

| | useful | duplicate | lost, collided | headers, overhead | urgent | feedback | largest control items, B/s a node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hops-total-32` | 1.53 | 0.54 | 0.27 | 0.47 | 0.19 | 0.35 | Table 475, Summary 471, Has 194 |
| `relay-line`, 2 minutes | 2.54 | 1.91 | 0.84 | 0.75 | 0.10 | 0.29 | Table 293, Summary 181, Hearsay 181 |
| `all-total-32` | 0.32 | 0.04 | 0.04 | 0.30 | 0.06 | 0.13 | Summary 294, Has 97 |
| `throng`, 20 s | 0.11 | 0.03 | 0.02 | 0.39 | 0.23 | 0.20 | Has 362, Summary 207 |
| `fleet`, 12 s | 1.96 | 1.19 | 0.77 | 1.35 | 0.33 | 0.70 | Summary 1,538, Has 1,005, Hearsay 849, Table 708 |

## Phases

A line's bound takes every third node to send at once. Winners that are drawn at random fill only about 82% of that, and most bodies began with a rival's home slot.
So a large team's round now has nine cells in three phases, and a node's phase is its distance from the team's first node, modulo 3. A colouring that neighbours
agree on was not built: it leaves seams, and the worst seam limits a line.

| delivered, % | random winners | phases |
| --- | --- | --- |
| `hops-total-32` | 50.9 | 64.7 |
| `relay-line`, 2 minutes | 42.0 | 66.5 |

That step also has the pacer count the crowd, tables of three hops, and distances beyond 14. Those were not measured apart. Tables of two hops gave 64.0 for 65.1 on the line, and 82.1 for 86.9 in a grid of 32.
A favour of 300 for 30 gained nothing. With outages phases gain nothing either: `hops-patchy-32` has 41.9, and had 44.6 in an earlier build without them.

### Serial radios

On the default radio the whole team shares one channel, however far apart it is. Shared slots overfilled that. `chain` has 12 nodes, and the other line is `hops-total-24` without collisions, on seeds 1 to 3.

| | `chain`: late in 10,000 | line: delivered, late, median claim |
| --- | --- | --- |
| Before | 0.7 | 7.1, 0, 4.4 s |
| Shared slots and phases | 2.7 | 4.9, 42, 2.5 s |
| Open slots, as in a small team | 3.8 | |
| One election between guarded slots | 0 | 2.5, 0, 19 s (seed 11) |
| All shared slots kept free | 0.7 | 5.6, 0, 15 s |
| The unshared grid, and the team for the crowd (chosen) | 1.4 | 6.9, 0, 4.8 s |

The first and last figures for `chain` are 4 and 8 of 58,093, with 48.5% and 49.7% delivered. A team of over 32 keeps its shared slots, and so does one whose jitter hides that the radio is serial.

## Summaries in a crowd

`all-total-32` left a tenth of the air idle, and its repairs took several rounds of summaries. Most summaries were of claim messages: 32 runs grow with each claim.
The delay for maps now follows the root of crowd × origins. That for claim messages follows the cube of the crowd, up to 1.25 s, unless a hole holds them up.

| delivered, % | before | after |
| --- | --- | --- |
| `all-total-32` | 65.5, with a median claim of 0.33 s | 78.2, with 0.38 s |
| `throng`, 40 s | 32.6 | 48.2 |

The root with a plain slower timer for claims gave 74.1. The fourth root gave no more than the root.

## A throng

Most late poses of `throng` are from its first second. Each node sent 80 echoes to meet 31 others. It now repeats one only when a frame shows it lost, and tells no links meanwhile.
Eight seeds of `large-team-meets` have 134 late, and 217 with the old echoes. Leaving out the lags gained nothing.

| on 40 s of `throng` | useful air | outcome |
| --- | --- | --- |
| Send no replaced version | 0.13 to 0.16 | Chosen. |
| A round of 135 ms, for 116 | 0.16 to 0.20 | 71% delivered for 54%, but 22 late for 3, without the first second's. |
| A sixth of the air for help | 0.16 to 0.17 | Delivered no more: origins sent frames of their own instead. |
| Acknowledge only the poses that are behind | 0.16 to 0.17 | 58.2 for 53.9 on one seed, and 40.6 for 43.6 on another. Not worth its 70 lines. |

## Limits by neighbourhood

Admission added up the whole team's demand. In a line of 48 that each write 3 kB/s for one hop, 7.0 of 16.5 MB were accepted. Now teammates beyond `hops` + 1 do not count, and 15.5 MB are,
with 4 late of 101,738 for 8 of 46,197. That needs `hops` on every time-sensitive type.

Help, questions and retellings are rationed among the crowd. That gained little: 93.1% for 92.2% in a line of 64 with a restart, on one seed.

## Results

| | goal | delivered, % | other figures |
| --- | --- | --- | --- |
| `hops-total-32`, seeds 11 to 13 | 55, and a median claim of 1.5 s | 64.4, 61.1, 54.1 | 0.87, 1.25 and 0.94 s. None late. |
| `relay-line`, seed 12 | 70, and a p95 claim of 8 s | 83.9 | 7.8 s, and one claim pending. None late. Seed 11 had 73.9 and 7.0 s on the first build with phases. |
| `all-total-32`, seeds 11 to 13 | 80 | 75.6, 78.9, 65.8 | None late. |
| `throng`, seeds 11 and 12 | 60, and 10 late in a million | 37.5, 38.3 | 23 and 21 in a million. |
| `fleet`, first 40 s | 85, and control within 25% of 32 nodes' | 80.1 | 4,750 B/s a node for 3,085. None late. The grid of 32 has 90.1 in the same time. |
| `crowd` | | 41.5, from 16.9 | |

The reports of `kestrel-short`, `patchy-short`, `tube-short` and their `-wifi` forms were the same byte for byte on two seeds, in a build without the changes for serial radios and limits.
The swarm had no violation but lateness, in 100 default seeds (two late), 60 of `hops`, 60 of `roles` and 12 of `large`.

128 real processes ran in a grid for five minutes, with six writers, two kills and a wipe. There was no violation, and a node took 2.1% of a core and at most 28 MB.
The 500 ms were not judged: at a load of 60 to 90 the radio lagged by up to 203 ms, and 302 of 8,973 were late.

## What stands in the way

- **A meeting can pass for a serial radio.** Nodes that have yet to greet each other seem hidden, and where all hear all, nothing corrects that. The likely result is that a throng's nodes keep different grids.
  Ignoring a session's first frames gave `throng` 47.3 for 37.5, with 38 late for 26. That has had no other tests, and is not in the product.
- **`all-total-32`.** A tenth of the air is idle although maps wait, for a cause that is not known. The frames of the 26 nodes that write nothing take about 17%.
  The first build with the new timers had 78.2 and 81.3. What took 2.5 points from that was not found.
- **`fleet`.** Summaries grow with the origins: 2,281 B/s a node in the first 12 s, for 747 among 32. Mixes average 175 bytes, so their labels take about 15% of what is sent.
  Its 40 s took 22 minutes to simulate at a load of over 100, so it has not been played to its end.
- **`throng`.** Thirty frames a round cost 39% of the air before they carry anything, poses and their help 20%, and feedback 19%. Two thirds of the maps' bytes arrive.
  Most of those that are not delivered are probably in unfinished records, of which each of 30 origins has one. Finishing records one by one was not tried, nor were combined poses, which would allow a longer round.
- Through full relays, 19 in a row, 4.7 MB crossed in four minutes on 100 Mbps. The likely cause is that acknowledgements take up to 2 s for each hop. Hearsay is still told for each node and run.
- A slow radio's round is still that of up to 32 nodes that meet, however far apart they are. `slow-claims-in-large-team` is unchanged.
