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
Picture / delivered. "Before" is seed 1. The three new seeds are 140001 to 140003, played before the cures below.

| scenario | before | pipes, mean | delivered on each seed | late | goal |
| --- | --- | --- | --- | --- | --- |
| `quarry` | 22 / 3 | 40 / 63 | 61, 65, 64 | 0 | 39 / 75 |
| `quarry-wifi` | 23 / 4 | 38 / 60 | 60, 59, 60 | 0 | 37 / 68 |
| `orchard` | 59 / 26 | 71 / 69 | 72, 69, 64 | 0 | 72 / 70 |
| `ridge` | 52 / 7 | 91 / 89 | 89, 90, 87 | 0 | 88 / 90 |
| `routed-mesh` | 53 / 13, 11 late | 69 / 61 | 62, 62, 60 | **24, 1, 3** | 68 / 60 |
| `access-point` | 56 / 17 | 69 / 60 | 60, 59, 60 | 0 | 71 / 65 |
| `dock` | 27 / 55 | 29 / 58 | 59, 58, 58 | 0 | delivered 65 |

With the cures, seed 140001 gave `quarry` 37.3 / 63.7 with 0 late, `orchard` 72.5 / 71.9 with 0 late, `routed-mesh` 69.3 / 60.1 with 0 late, `access-point` 67.7 / 56.6 with 0 late.

These too are from before the cures:

| | before | pipes |
| --- | --- | --- |
| `--focus docks`, seeds 1 to 24: delivered, worst node, late | 32, 22, 143 | 34, 27, 142 |
| `--focus networks`, the same. Trains panicked on one seed, which counts as 0. | 12, 8, 131 | 24, 16, 73 |
| `kestrel-short`, `tube-short`, `patchy-short` on seed 140001: delivered | 61.1, 40.2, 81.4 | 60.3, 40.3, 81.4 |
| `star-wifi` | 5.6 | 5.7 |

Those swarm seeds were also used to find faults. Five of the 48 delivered over three points less than with trains, and one of `networks` had 16 late in place of 8.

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
| 21 frames for all senders | Of 32 runs with three falls of all links, 7 had late records. With 15, 5 had, and with a pause after a fall too, 2. Goodput was the same. |

## What differs from the prototype
| prototype | now | why |
| --- | --- | --- |
| A pipe had to beat the nominal 1 Mbit/s. | It has to beat a measured broadcast: the least time of large frames, or what crosses a full channel if that is under half. | It took a LAN with `"auto"` from 58 to 20 Mbit/s. A modelled LAN's shares are now the same as without pipes. |
| A lone frame four times a second gave the round trip. | Each direction's least lag, over all frames. | On a busy channel both legs of one trip are seldom free. |
| All broadcast bulk kept 3% beside any pipe. | Listeners say whether they are fed. Broadcasts leave those out, and keep up to half of the air for the rest. | A node without a fast link would starve, and findings would wait behind maps. |
| A bid of its own for fast links. | An ordinary bid, whose worth follows the cost. | It deletes a special case of the election. |
| Six frames for each node. | Also 15 for all senders around. | When all links of eight senders fell at once, 7 of 6,573 deliveries were late with 24, and none with 18. |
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

## What is left
- **Guarded slots** keep 19% of the air for home slots, half of which stay empty. That is most of what `quarry` and `quarry-wifi` lack. `quarry`'s radio is serial, but with `"auto"` the nodes do not find that out,
  probably because `serial` takes airtimes from the gauge. Pipes could also borrow the home slots of absent nodes, at a risk to first meetings.
- **Answers** take 4 to 9% of the air. Where pipes run both ways, they could ride in bulk.
- **Half of the air** for a node without a fast link should give it about half of what broadcasts alone would. Trains left it 4%. No split gives it all of that, and the fast links anything.
- **A lone sender** learns a broadcast's cost from the answers to scouts. If the radio later becomes far faster, a pipe that never rests keeps the old figure.
- **The start of `"auto"` on a mesh** floods for some seconds before the cost of a flood is known. On seed 1, the late poses of `routed-mesh` came then.
