# Which bytes, and for whom

## The problem

0.3.0 knew a link as up or down. Five faults were reported, and their causes were not known. Figures are
`picture_share` / `delivered_share`, means of two or three seeds from 11 on unless stated. *Worst* is the worst node's
share over the mean. The first rows were measured on 0.3.0's turns, and the later ones on the scheduler that replaced
them, so compare only within a row.

| fault | cause | change | before | after |
| --- | --- | --- | --- | --- |
| A faint link is worse than none (`faint`) | Bytes were taken to be on their way to faint listeners, which kept relays quiet, and those listeners counted in full. | Nodes report how well they hear. A listener counts by its delivery, and a faint link is not counted on. | 0.105 delivered | 0.159 |
| | Few of a faint listener's summaries arrive, so it seems to want everything, and that still steered frames. | It is left to a neighbour that is nearer to it. | without poses 0.324, and 0.339 in the control | 0.343 and 0.337 |
| A weak listener starves (`weak`) | A repair for one is worth less than new bytes for six. It received 70%, and could deliver almost none in order. | A deficit, below. | worst 0.09, 3.61 Mbit/s | 0.64, 3.39 |
| Far ends starve (`faint-control`) | The same. | The same. | worst 0.09, picture 0.679 | 0.50, 0.738 |
| A hub does not relay (`star-unicast`, seed 11) | A bonus for gateways made each leaf outbid the hub. | The bonus is deleted. | worst 0.41 | 0.81 |
| A type that some nodes lack is slow | They never answer, so bytes seemed to be on their way to them for ever, and they won stripes as holders. | Only nodes that take a run can hold it. | 2.3 of 9.6 MB in two minutes | all in about a minute |
| Claims wait on a radio of 50 kbps | Summaries filled the little room that a frame has for both. | Summaries leave room for claim messages. | p50 2.5 s, p95 10.6 s | 1.4 s, 5.5 s |
| A long path causes repeats (300 ms each way) | A summary that was made before the bytes arrived was taken to deny them. | A summary counts from the newest echoed time, and timers add the round trip. | duplicates 5% of the air, 1.47 Mbit/s | 2%, 1.69 |
| One outage leaves a lasting cost | Its lost frames were the only losses, so bursts seemed never to end, for the next 1,000 losses. | Long bursts are left out, and the estimate fades with frames. | 24% more frames than the control | 2% |

With poses, `faint` stayed at 0.20 against 0.27 in its control when this was written. Time-sensitive records took 17% of
the air there and 8% in the control, besides their frames' overhead.

## Fairness

Weighing a listener by its lag had been tried, and cost 1.6 points of a shift ([coding](coding.md)): a rover that has slept
lags by megabytes and is not starved. So the measure here is the *rate* of progress. Each listener is due 0.8 of the mean,
and what it misses adds up, as in deficit round robin. The deficit never exceeds what the sender could give it. The weight
applies only to the listener's first holes. On new bytes it would raise both sides of the comparison.

| | `weak` worst | `kestrel-short` | `patchy-short` |
| --- | --- | --- | --- |
| no deficit | 0.09 | 0.783 / 0.690 | 0.879 / 0.850 |
| due 0.7 | 0.57 | 0.784 / 0.681 | 0.878 / 0.837 |
| due 0.7, and the first second of deficit is free | | 0.784 / 0.691 | 0.880 / 0.859 |
| due 0.8 (seed 11) | 0.66 | | |

The setting chosen then was 0.8, with 1.5 s free. It cost `weak` 6% of its goodput. Whole shifts later changed both (below).

What did not help:

- **No lead for a faint listener that shares a good neighbour with the sender.** 0.161 against 0.159.
- **Counting only well-heard listeners in the bid.** 0.328 against 0.324 in `faint` without poses.
- **Lowering the gateway bonus as the gateway's backlog grows.** It raised the worst node of `star-unicast` to 0.64 to 0.75,
  and cost `faint-control` 5%. Deleting the bonus did better in both.
- **A first rule for leaving a listener to a neighbour** would have left each of two listeners behind faint links to the
  other. A faint link now counts only on a shortest way.

## What is left to another

Twice a node left a job to a teammate that was not going to do it, and nothing brought it back.

**A hole must be sent or given up.** The only node that had not pruned some records was on a faint link with an emptied listener.
It left that listener to nearer nodes, which had nothing to pass on, and the listener waited for it for good (disk seed 4002205).
The sender could look at what the nearer nodes have pruned, but it does not know that of a relay two hops on. So the listener
decides: after 30 s it counts only on holders that it hears well, if there are any, as it already did for absent ones. The
records are owed to nobody, so a gap is right.

**A lost acknowledgement must be asked for.** A holder learns of one by sending the bytes again, unless they are the duty of
another holder, which knows that they have arrived. Only listeners on faint links were asked. Now any neighbour is, after 30 s
of silence about a run that it seems to lack. In disk seeds 1 to 700, from when the team had settled until every node had every
acknowledgement:

| | within 30 s | within 300 s | later, if ever |
| --- | --- | --- | --- |
| Asking faint listeners | 665 | 32 | 3 |
| Asking all | 697 | 3 | 0 |

In the two slowest that are left, the silent node was no neighbour. Acknowledgements are passed on one at a time.

## What only a whole shift showed

All of the above was judged on runs of six minutes. The first eight-hour `kestrel` then delivered 0.73 where 0.3.0 has 0.81, with 16%
of the air in duplicates for 9%. No constant of the scheduler moved that. These are 100 minutes of it, seed 1:

| | delivered | duplicates | `weak` worst |
| --- | --- | --- | --- |
| 0.3.0 | 0.786 | 9.0% | 0.09 |
| As above | 0.750 | 14.0% | 0.64 |
| With the offer of the newest bytes, the tie-break or the extra bytes back | 0.751 to 0.753 | 13.8% | |
| No deficit | 0.767 | 8.3% | 0.08 |
| Due by the median progress; due 0.6 | 0.760; 0.774 | | 0.63; 0.47 |
| A deficit only below 0.9 of the mean reception (0.8 loses `weak`) | 0.767 | | 0.63 |
| That, and far bytes worth 0.5 for 0.7 | 0.778 | | 0.62 |
| That, and far bytes worth 0.3 (chosen) | 0.795 | | 0.63 |

A rover that catches up raises the mean progress, so all the others ran up deficits, and were sent bytes one by one that a mix would
have carried. And the discount for a run whose predecessor is incomplete had been deleted as idle, since a run now spans restarts. But
it was what made a sleeper's old bytes go before new ones that it cannot use yet. The worth of far bytes now does that.

A hundred minutes were too short as well. A whole `patchy` shift still delivered 94% of what 0.3.0 does. Over three hours of it (0.881,
and 0.917 in 0.3.0), none of these moved delivery by more than 0.005: the deleted rules for relays, lanes, hidden senders, newest bytes and
extra bytes (below), not weighing listeners by their links, longer surveys, and a larger discount for others' duty. Two things did, so they
were run for eight hours, with seed 1:

| delivered | `patchy` | `kestrel` |
| --- | --- | --- |
| 0.3.0 | 0.968 | |
| As above | 0.915 | 0.782 |
| Poor reception is judged by its mean over up to ten minutes | 0.929 | 0.782 |
| Far bytes are worth 0.7 again | 0.939 | |
| Both | 0.958 | 0.798 |
| Both, with the mean over a quarter of the time so far | 0.954; seed 2 has 0.963, and 0.973 in 0.3.0 | 0.798 |
| That, with 0.85 due and 0.75 s free (chosen; on a later build) | 0.939 | |

Where links come and go, every node has few of them at times, which the rule took for being dear to serve. A mean over all the time so
far noticed a weak link too late: the worst node of `weak` fell from 0.61 to 0.58 of the mean. With a quarter it kept 0.61, but a weak
listener among six got only 0.46 to 0.50 in its first minute. The last row gives that one 0.53 to 0.56, and the worst node of `weak` 0.66.
It gives back some of the gain in `patchy`. Against the second row, `tube-short` delivers 0.419 for 0.425 (seeds 21 to 23), and far bytes
and the mean cost `kestrel-short` 0.007. Bids that count listeners for more, and a longer wait for hidden senders, gained about 0.004 each in
three hours, and together cut the worst node of `faint-control` from 0.62 to 0.45.

`faint` still delivers 0.19 against its control's 0.28, and the choice of bytes is not why. Bulk gets 48% of the air there and 71% in the
control, which is the same ratio. Time-sensitive records take 24% and 7%. Without them, faint links beside a chain add only 2 to 3%,
probably because what they bring lies beyond holes.

## Which constants matter

58 constants were each halved, kept or doubled at random in 324 runs of the three short shifts, and the figures were
regressed on them. One standard error was 0.55% of the picture and 0.7% of the delivery. Only two stood clearly out. The step
between priorities trades picture for delivery (doubled: +1.1% and −3.7%). And the threshold of a faint link must stay
below one. The follow-ups' shares, patiences and table sizes are for bad cases that those shifts do not have, so this
says little about them.

Then whole rules were switched off, in `patchy-wifi`, `tube-wifi` and `kestrel-wifi` with seeds 21 and 22. A change that
does nothing moves the figures by about 0.3%.

| without | picture, % | delivered, % | outcome |
| --- | --- | --- | --- |
| the bonuses for relays and gateways | 0.0 | −0.1 | deleted |
| the tie-break that leaves room for more lanes | 0.0 | +0.2 | deleted |
| the discount for bytes that a hidden node may send too | +0.1 | −0.1 | deleted |
| the offer of a run's newest bytes | 0.0 | 0.0 | deleted |
| the discount for a run whose predecessor is incomplete | 0.0 | 0.0 | deleted: a run now spans restarts |
| the extra bytes that each offer counted for | 0.0 | −0.3 | deleted |
| yielding to a hidden node that has been sending | −0.1 | −0.2 | kept: −1.8 in 30 minutes of `patchy` |
| duty for the better-placed node | −0.1 | +0.4 | kept: −1.1 in the same |
| the wait to gather repairs | +0.2 | +0.3 | kept for `chatter` ([coding](coding.md)), not measured there again |
| the preference for near bytes | −0.2 | −0.8 | kept |
| the second telling of a summary | −0.7 | −1.4 | kept |
| the worth of a hole by what it holds up | −1.5 | −3.8 | kept |

Summaries twice as often, a stronger preference for holes and a smaller discount for others' duty together gained 1.5% of
picture and delivery in 16 drawn workloads, nearly half of it in one. They lost 1.8% of `backlog`, and nothing was gained in 30 minutes
of the three shifts, so they were not taken.

## What is left

In `throng` summaries are 8% of the bytes in frames, and over half of those are about claim messages. Telling those only once
lost (0.352 against 0.365 delivered). Telling them after 1.5 s and not 0.6 gained (0.392), and raised the claims' p95 from 1.5
to 2.3 s, so it was not taken.

In `kestrel-wifi` bulk has 78% of the air once links have been up for two seconds, and getting there costs about 0.4 s of each
10 s. Duplicates take 8% of the air, and 11% of what is received is not yet deliverable at the end, or superseded.
No rule tried here moved the main figure by more than 1%.
