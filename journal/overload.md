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
