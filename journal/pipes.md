# Pipes

Pipes are to replace [trains](trains.md). They are built, in [a patch](patches/pipes.patch) for `git am`, and not yet merged: see [what stands in the way](#before-it-merges). All figures are of modelled radios.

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

## Before it merges
An independent test found four faults, whose scenarios are in the patch's `crates/sim/tests/pipes`. Figures are for seeds 143001 and 143002.

| scenario | trains | pipes at first | cure | now |
| --- | --- | --- | --- | --- |
| `moving-links`: fast links move every 1.3 s | 0 late; 6.1, 4.8 Mbit/s | 1, 1 late | For 3 s after a fall, all senders share 9 frames. | 0 late; 4.8, 4.3 Mbit/s |
| `long-delay`: 40 ms, and 20 of jitter | 2.0, 1.9 Mbit/s | 1.1, 1.0 | No search where a window for each round trip cannot beat broadcast. Vain probes are paid for. | 1.9, 2.0 |
| `star-of-14` | picture 51, 50 | 43, 45 | A few frames of a type that goes first stay broadcast. | **41, 44: not cured** |
| `one-fast-pair` among eight | worst node 1.8, 1.7 | 0.3, 1.1 | Broadcasts get more than half where over three listeners are not fed. | **0.8, 0.7: not cured** |

Next steps:

1. Trace the last two. Their tests in the patch fail. Take out either cure that then proves to gain nothing.
2. Build and run the tests. Those in `sim/pipes.rs`, `link_rates` and `timely` last ran before the cures, and four failed:
   - Two had found their pipes too slowly. Played as scenarios, they now pass their limits.
   - One of `timely` probably failed by a charge for broadcasts, which has been taken out.
   - The line of fast links had 11.6 Mbit/s, and its new test asks for 14.

   The four tests above have not been compiled. The swarm's tests, `networks-92` as a regression, and real processes have not been run. The wire's new items have no test of their own.
3. Play Kestrel on more seeds, to tell its 0.8 points from chance, and the swarm on new ones.
4. In `channel.md`, add the smaller window after a fall and the larger share for many listeners.

## What differs from the prototype
| prototype | now | why |
| --- | --- | --- |
| A pipe had to beat the nominal 1 Mbit/s. | It has to beat a measured broadcast: the least time of large frames, or what crosses a full channel if that is under half. | It took a LAN with `"auto"` from 58 to 20 Mbit/s. A modelled LAN's shares are now the same as without pipes. |
| A lone frame four times a second gave the round trip. | Each direction's least lag, over all frames. | On a busy channel both legs of one trip are seldom free. |
| All broadcast bulk kept 3% beside any pipe. | Listeners say whether they are fed. Broadcasts leave those out, and keep up to half of the air for the rest. | A node without a fast link would starve, and findings would wait behind maps. |
| A bid of its own for fast links. | An ordinary bid, whose worth follows the cost. | It deletes a special case of the election. |
| Six frames for each node. | Also 21 for all senders around. | When all links of eight senders fell at once, 7 of 6,573 deliveries were late with 24, and none with 18. |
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
