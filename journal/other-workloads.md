# Workloads that nobody had tuned to

## The problem

Two rounds of tuning had left the three Kestrel scenarios on a plateau. The files in `scenarios/` span other sizes, but
most are lightly loaded, so idle air there looked like a lack of work. About fifty saturated variations were written, and
then a generator of random ones (`bench/workloads`). Sorting their airtime accounts by idle air found faults that cost up
to four fifths of the throughput, none of which shows in a Kestrel scenario. Temporary counters said why the best bidder
was silent during each idle stretch.

Figures are `rille sim`, one to three seeds each, on the build just before and just after each change.

## What was found

| workload | cause | cure | goodput, Mbit/s |
| --- | --- | --- | --- |
| One writer behind a hub; a star of six | A frame's bid was written before the frame was filled. A relay that ran dry had just asked for 24 turns in 25, and its feeder waited for them. | The bid is revised after filling, and zero withdraws it. | 0.70 to 1.32; 1.00 to 1.47 |
| Two groups joined by one node, with small records | The same, for a node that gathers: it had less than four frames left, but more than one. | One threshold for both. | 0.82 to 1.23 |
| 16 nodes with outages and no poses | The count of turns ahead stops at three rounds. After three silent rounds each node therefore sent at the channel's whole rate, and filled its radio. Poses had hidden this, since they bring the window into play. | At that limit a node takes one turn a round. | 0.50 to 2.67 |
| Small `latest` values, many superseded | A survey stops after a few slivers between voids, which never added up to a bid. And the run's newest bytes, being one long offer, went before the holes that held them up. | A survey says that more lies beyond it. The newest bytes wait if earlier ones serve the same listeners. | 0.66 to 1.53 to 1.86 |
| Two groups that never hear each other | The target for the wait *fell* as a group gave way, so it gave way for good: 3% of the turns. | The target rises as a group's share falls below its share of the team. | 1.79 to 2.06; worst node 0.07 to 0.22 |
| One writer at the end of a chain | Withdrawn bids lived on as rumours for most of a second. | Withdrawals are passed on. | 1.04 to 1.19 |
| A hub with sleepers; two joined groups | A hub outbid the edge whatever it had to send. | A node that meets fewer than three teammates bids as if it met three. A listener counts for more for each node behind it that the sender never meets. | delivered 0.56 to 0.65; 0.68 to 0.76 |
| A star at 5 Mbps | Waits and windows were counted in units of 6 ms, although P6's limit does not shrink with the frames. | 12 ms. | 6.4 to 7.3 |
| Nodes that filled their budgets apart (swarm seed 1328) | Senders did not know what a full disk refuses. They resent it for ever, and never got to the one hole that held everybody up. It had worked by luck. | A summary gives the offset from which there is no room. | 0.80 to 1.43; settling 73 s to 31 s |

Fair shares have a price. With a pair apart from six others, the sum falls from 3.2 to 2.4 Mbit/s, because the pair's
frames have one listener. Before, the pair got 0.03 of what it was owed, and its findings starved with its maps.

## Which power of the listeners

A bid follows the square of a node's listeners, which is right when links come and go: a better moment will come. In a
fixed mesh none will. Picture / delivered:

| | `patchy-short` | `tube-short` | two joined groups | a hub with sleepers |
| --- | --- | --- | --- | --- |
| the square | 0.887 / 0.868 | 0.707 / 0.468 | 0.61 / 0.68 | 0.56 / 0.56 |
| the square over the teammates met lately, and the bonus for gateways | 0.886 / 0.860 | 0.702 / 0.453 | 0.72 / 0.84 | 0.63 / 0.73 |
| the same, counting at most three met (chosen; other seeds for the first two, where the square gave 0.861 and 0.455) | 0.886 / 0.861 | 0.702 / 0.456 | 0.66 / 0.77 | 0.60 / 0.66 |

The plain first power cost `patchy-short` 3 points. The choice gives up half of the gain around hubs to keep the tube whole,
so the number three is fitted to the tube. A higher power of the share of listeners served cost `kestrel-short` a point.

## A late pose that the gains caused

With withdrawals, the test of a star had a pose at 500.05 ms. My guess was that the nodes around a hub pounce together, and
that staggering them or leaving more air for rumoured bids would help. Both made it worse: 126 late in 20 seeds, against 3.
Slower senders showed the cause. An idle hub had no bid, only bids carried rumours, and so the others forgot each other and
each took the whole channel. Now a frame carries a rumour without a bid, and the window shrinks among hidden senders.
Twenty seeds:

| star of seven | goodput | urgent p99.9 | late |
| --- | --- | --- | --- |
| 0.2.0 | 1.32 | 286 ms | 0 |
| with withdrawals | 1.77 | 303 ms | 3 |
| and rumours without a bid | 1.78 | 268 ms | 0 |
| and the narrower window (chosen) | 1.70 | 243 ms | 0 |

Counting the guess at a frame's overhead in the new 12 ms unit was a second mistake: a lone sender at 5 Mbps took its
own queue for a fast radio (delivered 0.39, against 0.53 with the old threshold).

## Rare bytes, or bytes in order

Sending first what few nodes hold gives more nodes something to offer later, but fills disks with bytes that wait behind
holes. Worth was multiplied by a power of the number of known holders. `delivered_share`, 2 to 12 seeds:

| | `patchy-short` | `kestrel-short` | 12 nodes on changing links, overloaded |
| --- | --- | --- | --- |
| no such factor | 0.860 | 0.684 | 0.45 |
| rare first, a power of −0.25 to −0.3 | 0.877 | 0.672 | 0.29 |
| common first, 0.25 to 0.3 | 0.811 | 0.669 | 0.52 |
| no factor, and bytes far beyond a listener's first hole worth 0.15, not 0.5 | unchanged | unchanged | 0.46 |

Rare first raised the useful air in every scenario, by up to three points, and would have taken `patchy-short` to its
target of 0.88 delivered. It was left out because it ruins the same radio under more load. Applying it only where links
change, and pairing it with a steeper discount for distance, moved along the same curve. What should decide is whether a
listener will ever catch up, and I found no signal for that.

A second attempt tried such signals, only where links change. The middle column is 36 variations of `patchy-short`, each in
one respect, and the last is 48 random workloads with changing links. Picture / delivered:

| rare first | `patchy-short`, 8 seeds | variations | random |
| --- | --- | --- | --- |
| never (chosen) | 0.891 / 0.860 | 0.829 / 0.698 | 0.518 / 0.575 |
| always | 0.895 / 0.883 | 0.829 / 0.710 | 0.508 / 0.565 |
| less, the more seconds of air the sender itself lacks | 0.894 / 0.882 | | 0.505 / 0.562 |
| less, the more of all known bytes it lacks, and then common first | 0.893 / 0.882 | 0.829 / 0.705 | 0.513 / 0.571 |
| less, the more of the run the listener lacks | 0.894 / 0.871 | 0.830 / 0.704 | 0.514 / 0.569 |

Each would meet the target for `patchy-short`'s delivered share or come near it. But the picture, which is the headline, gains
at most a tenth of a point on the variations and loses half a point or more on the random workloads.

The steeper discount was kept for a while, because the short shifts did not mind. Nobody is far behind in those. After a sleep of
20 minutes a rover is, and the discount kept it out of the mixes. `delivered_share`, seed 1:

| far bytes are worth | `kestrel` | `patchy` | `tube` | 200 random workloads |
| --- | --- | --- | --- | --- |
| 0.15 | 0.768 | 0.945 | 0.471 | 0.661 |
| 0.3 | 0.773 | 0.950 | 0.466 | 0.660 |
| 0.5 | 0.784 | 0.961 | 0.469 | 0.659 |
| 0.7 (chosen) | 0.789 | 0.968 | 0.475 | not run |

A change to any worth needs a run of the full shifts.

## What did not help

- **Finishing one large record at a time.** Bytes near a record's end counted up to 16 times as much as those at its
  start. With 2.5 MB records the picture went from 0.13 to 0.18, but `patchy-short` lost a point of delivered share even
  with a factor of two, and nodes would need to know where records begin.
- **Bidding the planned worth of the next frame**, and not the mean of the last few. It gained 0.4 points of useful air in
  `patchy-short`, for twice the planning.
- **Letting every pose take its node's turn**, in `backlog`. Frames fell by a tenth and idle air rose from 1% to 5%:
  4.15 to 4.37 Mbit/s in a minute's cut, against 4.41.
- **A frame that only withdraws a bid**, and **a shorter pause when the window is shut.** Within noise.
- **Surveying again when a frame is not full**, and **not counting voids as steps.** Nothing, once the survey said that
  there was more.

## What is left

- In `patchy-short`, of the bytes that listeners hear, 79% are new. 5% were meant for a listener that had them, in equal
  parts from stale knowledge after a link returns, hidden senders and races. 7% reach a listener that was passed over, and 8%
  one that lacked nothing of the sender's.
- Under overload, a node whose links all lose half of their frames gets almost nothing of the lowest type.
- Values that are replaced faster than they can cross arrive seconds old, and each hop adds its own repairs.
- Random arrivals of hidden senders leave 10 to 20% of a star or a chain idle at the wait that P6 allows.
