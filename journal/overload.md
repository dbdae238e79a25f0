# More time-sensitive records than the air carries

In `overload`, six rovers write 724 bytes at 30 Hz, which is 110% of the channel. 0.3.0 accepted every write, because each
type of each node had a quarter of the channel whatever the team's size. On seed 1, 125,135 of 129,027 deliveries were late, no
finding arrived, no claim was answered, and status showed nothing. In `old-warnings`, 590 kB of warnings that had outlived an
outage made 3,618 poses and other warnings late.

## Who may send how much

| option | why not, or what it gave |
| --- | --- |
| A fixed share of 1/N for each node | Not built. It refuses a lone writer at 9% of an idle channel, and knows no priority between nodes. |
| Measure the parts that are heard | Not built. Leaves of a star do not hear each other, loss biases it, and after an outage it starts from nothing. |
| **Each node reports its demand, and all work out the same max-min shares** | Chosen. Reports cost 0.2% of the air in `kestrel-short` (feedback rose from 2.9% to 3.1%), and also carry what each node has waiting. |

The meter is an exponential average over the 500 ms deadline, and is itself the rate limit. With a longer time, a burst that is
accepted could not cross in time. The first version allowed 70% of the air before it refused, and 50% before it thinned while other
records waited. With `overload`'s odometry as a stream and no outages, 18% and 25% of the accepted records were then late on two seeds,
and `delivered_share` was 0.03. With one limit of 50%, 2% were late and it was 0.17.

## Where a version is skipped

Skipping inside the feed would leave holes that listeners report and that relays and repeats would try to fill. So versions are
held ahead of the feed, and numbered when they leave. A `latest` record's sequence is now its version, since its part number is
not known when the write is answered. The version that leaves carries the birth of the oldest that it stands in for, so that
its repeats come in time for that one.

## What each step gave

`overload` on the queueing radio, with 0.3.0's pacer. Late deliveries on seeds 1 to 5, and the mean shares:

| | late | picture / delivered |
| --- | --- | --- |
| 0.3.0, seed 1 | 125,135 | 0 / 0 |
| Shares from reports, and thinning | 8,479; 94; 425; 3,822; 4,784 | 0.61 / 0.32 |
| A node that is alone takes only a small share | 0; 94; 425; 0; 0 | 0.65 / 0.34 |
| A slow start, which replaces that rule | 0 on all | 0.67 / 0.35 |

The wrong guess was that reports alone are enough. Nodes that had never met each took the whole allowance and filled their radios'
queues, and nodes that start together all see meters that are still rising. Both are one fault: acting on reports that lag. A
flow's optional share now starts at a quarter of 1/N and doubles every 500 ms, which also covers the return of a link.

## Backlogs

A backlog went ahead of other streams' repeats, and at any rate that the pacer allowed. It now does so only while a record that
can still be in time waits behind it, and all of it could cross within the deadline. Otherwise it comes after every young part,
with 40% of the air for the team. `old-warnings` has no late delivery on seeds 1 to 5, and `delivered_share` is 0.376 on seed 1
against 0.378.

## What it costs elsewhere

On two seeds each, `kestrel-short`, `patchy-short` and `tube-short` moved by at most 0.004 in either share. A star of six hidden bulk
senders had a late pose in 3 of 100 fresh seeds both before and after.

## Under the slot scheduler

Three more faults showed, each a queue that fed itself.

| case | cause | cure | late, before and after |
| --- | --- | --- | --- |
| `old-warnings` | Each frame of late parts asked seven listeners for an answer, and neither answers nor probes were paid for | Both count against the backlog's share, which closes while frames queue | 2,566 to 8,624 a seed; 0 |
| Eight nodes each start 111 writes of 500 bytes a second at one instant, three times | Parts that were only queued looked lost, and the guesses kept the queue at 250 ms for seconds | No guesses while frames wait over two thirds of a round | 2,598 to 3,080 of 100,000; 903 to 1,298 |
| The same | A meter shows a fifth of its flow after 100 ms, so every node took the others for small | A flow that has just begun reports where it is heading, up to an equal share, in its next frame | 237 to 481 |

Reporting that heading without the cap gave 128 to 305, but three large records could then have had a teammate's writes refused. What is
left is the first half second: a write is accepted before any teammate can have heard of the others.

## Floods that start together

The audit showed that remainder on real hosts. The bench is eight nodes at 1 Mbps and 5% loss, with poses, warnings and tiles, and four
floods of a lower priority that start in one instant (`crates/sim/tests/sim/overload.rs` has the form). Late deliveries of about 20,000:

| flood | before | announcing | and floods' limit, first form | in the end |
| --- | --- | --- | --- | --- |
| Each node, 500 bytes at 111 Hz on 6 keys | 307 | 44 | 0 | 0 |
| The same as a stream | 601 | 122 | 0 | 0 |
| Each node, 20 kB in 20 ms | 4,741 | 56 | 0 | 0 |
| Each node, one record of 12 kB | 1,811 | 0 | 0 | 1 |
| Two nodes' streams | 800 | 193 | 0 | 0 |
| One node's stream | 2,482 | 2,573 | 0 | 0 |
| Without broadcast, at 8 Mbps | 17,583 | 385 | 4 | 33 |
| A star | 8,386 | 5,639 | 538 | 194 of 17,300 |

The last two columns add up three seeds, and include shorter queues in the scheduler. The audit's flood in the simulator had 194 late of 100,107, and now has 3 of 958,000 on ten seeds, none
at a flood's start. A quarter less load did not remove those.

**Announcing.** A fixed 1/N of the burst for each node would refuse a lone batch that the channel can carry. No rule that answers at once can
tell that batch from eight of them, so such a write waits until its need has been reported and any crossing report has arrived. An unannounced
share of 1/16 did better than 1/8. The first nodes of a flood still shared the air among the few that they had heard, so the wait is a whole
round while others' demands change: 34 late became 4, of 280,000. Hubs pass all such news on first in a frame, which took the star from 2,671 to 123 on three seeds in a trial.
At first poses waited too, at start-up and whenever a neighbour without broadcast returned. A busy key's next version now never does.

**My wrong guess was that the start was the whole fault.** One node alone, flooding within its half, was as late as eight. Half of the air by
price is over all of it with relays, helpers, guesses and other groups out of earshot, and the meter lets twice its rate through for the first
half second. Seeds 4009327 and 2000843 were this: the radio's queue grew to 450 ms, and waits expired in it. A limit of a quarter had no late
record in any single-hop case, but ordinary loads and lossless links can use half. So the limit starts at a quarter, rises slowly, and falls with the queue.

| tried | result |
| --- | --- |
| The limit for every flow | `overload` had a sixth of its poses refused, and `throng` a quarter. Only flows that ask for more than their part now keep to it. |
| Pricing each frame's header, or each retransmission twice | Fewer late in floods, but loads that had been in time were refused. Only floods pay twice now. |
| The full share for a lone flood until it queues | 14 late in 4009327, against 0 without. One batch is no flood, so it keeps the full share. |
| Retransmissions ahead of new parts; no denial of a part that is still queued | No gain. |
| No reports of where a flow is heading | Worse: 33 late against 3 in the streams. |
| A flood from an equal share on, wherever nodes are hidden | The star had 25 late against 123. Not kept: it would refuse a lone writer that fits. |
| No first record for a flow when the team's share is used up | 1,977 late became 1,202 in 5400632, and nothing else changed. Not kept. |

Seeds 4009327 and 2000843 had 11,392 and 1,650 late, and have 0 and 1, with no wait expired. Twelve new overloaded swarm cases in which the deadline is
possible (5400000 to 5404000) had 17,194 late in seven cases, and have 1,977 in one. There 28 writers share 440 kbps, and one record each is too much.

The audit floods in batches, and mostly the last keys of a batch were late: under a backlog each was replaced before its turn came. A version that
never left now passes its turn on. On ten seeds the star went from 1,648 late to 750, and two nodes' batches from 22 to 6. The audit's flood in the
simulator then had 6 late of 667,000 on seven seeds. In the audit itself, on one machine at a load average of 30 to 40, 68 of the flood's 6,810
deliveries were late before (seed 26), and 7 of 5,490 after (seed 27). No pose or warning was late in a flood, but the second run had 7 late outside them.

**What is left** is where an announcement cannot arrive in time. A star with collisions has 10% late (43% before), and 2 Mbps without broadcast 6% (68%).
A backlog now gets half of the air and pays half as much for its answers, since it took 19 s for what the channel carries in 4.

## A light stream among hidden nodes
In `hops-83005009` a stream of the highest priority needed 5% of the air, and was refused six times. Its links lost 35%, which passed for collisions, and lower priorities had brought the team's need to a quarter.
Only the flows of its priority and above now make a team busy in that rule. The type's `hops` were no cause: they only changed the run's timing.
