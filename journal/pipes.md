# Pipes

Pipes have replaced [trains](trains.md). All figures are of modelled radios.

## The problem
Bulk was broadcast at the base rate, where unicast is up to fifty times as fast. Trains served one neighbour at a time, and were off with `"auto"` and among hidden nodes.
Ways counted hops. `quarry` delivered 3% where 91% is possible.

A prototype had the six parts: scouts, one window for each radio, a cost, grants by the listener, air for cheap pipes, and ways in airtime. It chose them over a congestion controller for
each link, with which hidden senders made a tenth of the deliveries late, and over QUIC, which needs large packets and a handshake for each pair. Taking one part out of it gave, on seed 1:

| without | scenario | delivered | late |
| --- | --- | --- | --- |
| ways in airtime | `ridge` | 84 → 47 | 0 |
| a limit on broadcast bulk | `quarry` | 63 → 50 | 2 → 4 |
| dear pipes giving way | `quarry` | 63 → 54 | 2 → 0 |
| grants | `routed-mesh` | 44 → 38 | 0 |
| slots for pipes | `quarry-wifi` | 57 → 52 | 0 → 245 |
| the small window (four times as large) | `orchard` | 60 → 62 | 0 → 37 |

## Results
Picture / delivered. "Before" is seed 1, and the new seeds are 173001 to 173003. None had a late record. On a build shortly before, one of `routed-mesh` had two.

| scenario | before | pipes, mean | delivered on each seed | goal | bound |
| --- | --- | --- | --- | --- | --- |
| `quarry` | 22 / 3 | 40 / 67 | 67, 67, 67 | 39 / **75** | 47 / 91 |
| `quarry-wifi` | 23 / 4 | 38 / 60 | 61, 60, 61 | 37 / **68** | 46 / 87 |
| `orchard` | 59 / 26 | 72 / 70 | 71, 70, 70 | 72 / 70 | 83 / 96 |
| `ridge` | 52 / 7 | 86 / 82 | 83, 77, 86 | **88 / 90** | 100 / 100 |
| `routed-mesh` | 53 / 13, 11 late | 70 / 61 | 62, 61, 61 | 68 / 60 | 84 / 93 |
| `access-point` | 56 / 17 | 70 / 61 | 62, 59, 61 | **71 / 65** | 84 / 92 |
| `dock`, on that earlier build | 27 / 55 | 29 / 58 | 57, 57, 58 | delivered **65** | 83 |

Goals in bold are missed. `ridge` delivered 94 on seed 1, and its air is full on all of them.

Without fast links, on the earlier build, delivered was as follows. `kestrel-short` sent no scout in the run that was traced, and `tube-short` gave them up to 0.4% of the air.

| | trains | pipes |
| --- | --- | --- |
| `kestrel-short`, `tube-short`, `patchy-short`: mean of the three seeds | 62.1, 41.1, 80.6 | 61.8, 40.6, 80.7 |
| `kestrel-wifi`, `tube-wifi`, `patchy-wifi`, `star-wifi`, `chain-wifi`: the first | 61.4, 38.8, 75.3, 5.6, 6.9 | 60.1, 38.5, 75.6, 5.6, 6.9 |

Real processes in namespaces, with `"auto"`, on 32 cores under a load of 30 to 60. Figures are Mbit/s at the mean receiver, and each run is given. No pose of Rille's was late.

| network | TCP | Rille | goal |
| --- | --- | --- | --- |
| Routed mesh | 1.44, 1.52 | 2.84, 3.08, 2.30, 2.23, and in an independent test 2.99, 2.42, **1.02, 0.29** | TCP's |
| Access point | 1.19, 1.20 | 2.31, 2.37 | twice that |
| LAN | 23.1, 23.3 | **24.4, 40.8, 44.7**, 66.4. Trains, in turn with two of those: 39.8, 44.2 | twice that |
| Cellular hub, which has no pipes | 1.13, 1.13 | **0.92, 0.93**; 1.12 with `shared = false` | TCP's |

## Where the air goes
Percent of the first radio's time, on seed 173001 and the earlier build, from `--trace rille_sim::air=trace`. Frames count with their overhead.
The bound gives all of the air to the first column and its losses, on the best links.

| scenario | pipes' bulk | lost | answers, scouts, probes | broadcasts of bulk | poses and reports | idle | delivered ÷ bound | urgent: typical, slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `quarry` | 59 | 4 | 4 | 5 | 10 | 19 | 0.70 | 61, 212 ms |
| `quarry-wifi` | 55 | 4 | 4 | 3 | 9 | 26 | 0.69 | 62, 214 ms |
| `orchard` | 72 | 4 | 9 | 2 | 12 | 1 | 0.75 | 64, 203 ms |
| `ridge` | 76 | 4 | 8 | 1 | 10 | 1 | 0.85 | 47, 133 ms |
| `routed-mesh` | 67 | 2 | 9 | 3 | 18 | 1 | 0.68 | 72, 237 ms |
| `access-point` | 72 | 4 | 7 | 3 | 15 | 1 | 0.68 | 65, 215 ms |
| `dock` | 52 | 5 | 6 | 1 | 21 | 16 | 0.69 | 60, 238 ms |

All are within 1.5 times the bound. Of a pipe's frame at 36 Mbit/s, 65% is records, 4% headers and 31% the radio's overhead, which the bound counts too.

- **Idle between guarded slots.** Seven home slots keep 20% of a round, and frames use 8. The radio's back-off takes about 7 more. The other 7 are the ends of bodies, and bodies that their winner does not fill.
  Without that last part `quarry-wifi` would just reach 68.
- **Idle at the dock** is nearly all back-off, before each frame and each answer.
- **Poses and reports** go at the base rate, where a frame of 120 bytes takes as long as four full ones in a pipe. Each node sends ten a second.
  At the dock 53 more a second are tries, against 20 without bulk.
- **Answers** follow from the window. With twelve frames for all senders, a burst has two or three.
- **The last ones** are the nodes with the dearest links, and in `quarry` the trucks that come near the office least.
  After a change of links, `quarry-wifi` takes about a second to give the air to the next pipe.

## What two independent tests found
The scenarios are in `crates/sim/tests/pipes`. Each range is of 4 to 20 seeds.

| scenario | trains | pipes at first | cause | now |
| --- | --- | --- | --- | --- |
| `one-fast-pair` among eight: worst node | 1.6 to 3.0 | 0.6 to 2.2 | The pair's bid for its pipe replaced that for its broadcasts, and was worth a 24th of the others'. It still drew its part of the repairs, so holes stood for seconds. A pipe now never lowers a bid. | 1.8 to 2.1 |
| `star-of-14`: picture; Mbit/s | 52 to 54; 2.0 to 2.7 | 41 to 44; 2.6 | That bid again, which gave 46 to 48. And 13 leaves fed the hub, which had a 14th of the window to pass it on. A pipe's price now rises with its listener's intake. | 53 to 55; 3.8 to 5.5 |
| `moving-links`, every 1.3 s: Mbit/s | 4.9 to 7.0 | 4.6 to 5.0, late on most seeds | For 3 s after a fall, all senders share 9 frames. | 4.1 to 5.7, 1 late in 12 seeds |
| `long-delay`: 40 ms, and 20 of jitter | 1.9 | 1.0 | No search where a window for each round trip cannot beat broadcast. | 2.0 |
| Eight nodes on 250 kbps, whose poses take 70% of the air: late in 20 seeds | 6 | 17, then 361 with a quicker search | No air to catch up after a fall. Such a channel has no eager search, and pipes only for long backlogs. | 19; 11 and 11 on new seeds |
| `few-moving-links`: worst node; Mbit/s | 7.9; 3.0 | 4.2; 2.3 | The limit on broadcasts went by the gauge, and those who had bytes by pipes all sent different stripes. | 4.5; 3.6 to 4.4 |

**No split gives a node without a fast link all that it had.** It gets *b* × *x*, where broadcasts carry *b* and have the share *x* of the air. A pipe takes its air from *x*.
Where trains were off, as with `"auto"`, *x* was one. With *u* of *n* nodes unfed, the product of all rates is highest at *x* = *u* / *n*. Pipes leave a half, and 1 − 1.5 / *u* from four on. Trains left 4%.

Two more stay open. Twelve nodes in a line on 500 kbps, with 20% loss and no air to spare, had 23 late in 20 seeds, against 13. With 30 ms of jitter, vain probes cost a tenth of the first 30 s.

| further try | result |
| --- | --- |
| Price in proportion to intake, which gives listeners equal air | `access-point` for 50 s: 42, against 44 with the square root or none. `star-of-14` needs at least the root: 2.5 delivered without, 5.8 with. |
| A margin of two before a pipe beats a broadcast | `star-of-14` opened no pipe, paid for the search, and delivered 1.7. |
| Three alike, short spacings as proof of a fast link | Jitter that keeps the order bunches frames to no spacing at all, each time: goodput fell to a third. The proof is now a burst that is answered sooner than so many broadcasts could be. |
| Vain probes put the next scout off by 25 times their air | An access point's own probes wait in its queue. It took its links for slow, and searched no more for two minutes: 44 in place of 61. |
| The cost of a flood is measured only while no pipe runs | Pipes that began first kept it unknown, and `routed-mesh` stayed at 12. Nodes now tell their pipes' air. |
| A link is slow by that cost | Fallen links passed for a flood, and then no link was slow: `moving-links` had 1.5 Mbit/s. |
| A broadcast's rate is the highest that a listener tells | An access point gets it by fast unicast. With `"auto"` its queue grew to 400 ms. The second highest counts. |
| All scout the first node first | The hub's pose waited 520 ms behind twenty answers. Each now begins behind its own place, and a listener admits few at once. |
| 21 frames for all senders | Of 32 runs with three falls of all links, 7 had late records. With 15, 5 had, and with a pause after a fall too, 2. With 12, none of the 16 with collisions had. Goodput was the same, and with 9 `access-point` lost 2 points. |
| Scouts leave whatever the queue is | One that collided three times kept its node's pose in the radio for 400 ms. |
| No limit on broadcasts between guarded slots | A hub's broadcasts filled its slots, and it never opened a pipe: 2.9 Mbit/s in place of 14.7. Only mission-critical records pass the limit now. |
| No early tries while pipes alone are busy | `dock` was the same. |
| On a full channel, count the poses of nodes out of hearing, and let one sender at a time have pipes | The line of twelve had 26 late in 20 seeds, against 23. |

## What differs from the prototype
| prototype | now | why |
| --- | --- | --- |
| A pipe had to beat the nominal 1 Mbit/s. | It has to beat a measured broadcast: the least time of large frames, or what crosses a full channel if that is under half. | It took a LAN with `"auto"` from 58 to 20 Mbit/s. A modelled LAN's shares are now the same as without pipes. |
| A lone frame four times a second gave the round trip. | Each direction's least lag, over all frames. | On a busy channel both legs of one trip are seldom free. |
| All broadcast bulk kept 3% beside any pipe. | Listeners say whether they are fed. Broadcasts leave those out, and keep up to half of the air for the rest. | A node without a fast link would starve, and findings would wait behind maps. |
| A bid of its own for fast links. | An ordinary bid, whose worth follows the cost. | It deletes a special case of the election. |
| Six frames for each node. | Also 12 for all senders around. | When all links of eight senders fell at once, 7 of 6,573 deliveries were late with 24, and none with 18. |
| One distance for all recipients. | One for each of four, in broadcasts, and through other radios. | |

## What failed
| try | result |
| --- | --- |
| The gauge's rate as the cost of a broadcast | On 1 Mbit/s it read up to 90, since it takes frames of 200 bytes. `quarry` delivered 29, with a window of 32 frames and 11 late. |
| Charging broadcasts at least their measured time | A sender kept a slow rate's charge after the radio had become fast. |
| No pipe where jitter may explain the spacing | An access point gets broadcasts by fast unicast, which looks like jitter. It opened no pipe, and `access-point` delivered 20. A short round trip now counts too: 55. |
| A hub that goes by the broadcasts that it hears | With `"auto"` it answered no scout. Scouts now tell what their sender knows. With the next row, one writer's backlog went from 6 to 34. |
| Broadcasts' half of the air, shared by the bids | A bid for pipes hides that for broadcasts, so each node took the whole half. Three fast nodes and a slow one delivered 9, and 30 with equal parts. |
| Dear pipes wait for a multiple of their own air | Among seven senders that is no wait. By the burst's round trip, `routed-mesh` went from 52 to 61, and `orchard` from 66 to 68. |
| Only a listener's sole pipe is spared that wait | A listener with several dear pipes fell below what counts as fed. Broadcasts came back and slowed all pipes: `access-point` 51. With hunger by the rate, 60. |
| No pipes with small frames | Random cases at 200 to 400 kbit/s lost up to 80 points against trains. |
| One reminder before a pipe is given up | Where 30% of frames are held up, pipes ended within a second. There are now three. |

## Scouts on a radio without fast links
Scouts took 0.4% of the air for as long as a backlog stood, which in a whole shift is nearly always. Until a boot has seen a pipe, that share now falls to a quarter over its first 96 scouts.
The price is the first find of a dock that comes late: after 300 s of backlog, two runs of eight found it about 10 s later. A boot's three eager scouts for each neighbour stay. They are most of what `tube-short` sends.

## What is left
- **The cost of a flood** is measured only once broadcasts have filled the channel for a second. In the slower runs on real processes, many decisions still took a flood for 1 or 2 ms, where it takes 10.
  A pipe's round trip shows that a mesh has several hops, and could say so at once.
- **The home slots of absent nodes** would give `quarry-wifi` 8% of the air, and so about 68. They were not taken, since a truck that returns would lose its first frames to a hidden pipe.
- **Answers could ride in bulk** only where pipes run both ways, as in `orchard` and `routed-mesh`, which have their goals. It was not built.
- **Fewer home frames** where poses are rare would give `ridge` and `access-point` up to a tenth. `dock` needs both no more tries than without bulk and half of its answers to reach 65.
- **An access point's first 20 s** deliver about a sixth less, until the hub has found all its pipes.
- **A lone sender** learns a broadcast's cost from the answers to scouts. If the radio later becomes far faster, a pipe that never rests keeps the old figure.
- **A pipe without bulk** counts as busy for up to 30 s after its last use, and bids for three frames. That may be part of the idle bodies in `quarry-wifi`.
