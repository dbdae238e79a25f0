# Several radios, and each link at its own rate

This replaces the part of [scenario-radios](scenario-radios.md) in which a further radio was one more interface.

## The problem
The team had one `rate_bps`. A good link carried 4 to 11% of its rate beside a slow one, a cable ran at the radio's rate, and `three-radios` could not be played.

## Where the radio's state lives
| option | verdict |
| --- | --- |
| Sessions with the node, and only stamps and losses with the link | Not built. A slow radio could then bring a new boot an answer that was meant for its last one. |
| Each radio has whole sessions, and runs see the frame's radio | Not built. Runs drop what is owed to a node that is no neighbour, so one radio's frames would drop another's. |
| Each radio has whole sessions, and runs see one merged view | Chosen. With one radio the view is that radio, at no cost. |

Frames of one boot now arrive out of order. Only summaries and the holdings of feeds state something that can fall, so each keeps the stamp of its frame.
Time-sensitive records take every radio that carries them. Waiting 150 ms for the quickest would spare a modem's air, but its round takes most of the deadline; that was not measured.

The two kinds of access went behind one enum, with the JSON of six scenarios the same byte for byte. That added lines. The two queue models and counts of tries were not merged.
A link with air of its own became a third kind, since it needs none of unicast's windows, probes and bids.

## Measuring a rate
| try | result |
| --- | --- |
| A gateway paced at its declared rate, without feedback | Its 2% of retries filled the queue: 182 drops, findings at a p95 of 16 s, and the worst node at 27%. With the listener's report of the wait: none, 8 s and 47%. |
| Any six queued frames of 200 bytes or more show a slow link | Rivals' frames passed for slowness: `unicast` gave 12.3% against 13.0. A sender that takes turns between links queues nothing, so its slow link went unseen. |
| `"auto"` starts at 1 Mbit/s | A link of 128 kbit/s had 552 drops, and 488 of 780 poses late. |
| A row of large frames on a shared radio, whatever their time | The sender's frames for others lie between them. A slow frame must now take 4 ms, with three waiting. |
| Only full frames on a slow link | The least lag creeps up, so 1 Mbit/s was taken for 7 within 6 s. Such a link now gets a short frame twice a second. |
| Unicast's window and queue model as they were | A fast sender used up its narrowed window before it was answered, and took the receipts' rounding for rivals. The good link had 1.4 Mbit/s, and 6.1 after both were mended. |

## Ways for a type that a radio leaves out
Distances first counted every radio, and no summary went to a neighbour that could not be sent its run. A modem that reached everybody then hid the mesh's ways: such records
stopped at their origin, or were never acknowledged. Summaries now cross any radio, and those types go to every carrier. A distance for each set of radios would spare that air.

## Which radio is the way
At first it was the one with the highest rate. In the swarm, a unicast radio of 2.7 Mbit/s with small frames then took four listeners' records, while a broadcast of 1 Mbit/s stood idle.
Headers, frame overhead and copies now count. Delay, loss and outages did not, which left these stalls until there were [two ways](#two-ways):

| seed | cause | tried |
| --- | --- | --- |
| 13014 | A steady link of 20 Mbit/s with 1.2 s of delay takes 5 s for each round of repairs, while the mesh is idle. | Nothing. The choice would have to follow the backlog's size. |
| | A link of 10 Mbit/s that loses 90% leaves a clean mesh idle: 0.25 to 0.48 Mbit/s. | Its loss now counts, which gives 0.42 to 0.67. The rest is not traced. |
| 14099, 14824 | A fast link with delay fails about every second, and keeps taking the way. | Letting a link go first only after four round trips ends it. |
| 1414, with that change | A fast radio comes and goes, and the one node without it waits. Not proved: listeners take every lane of a mix as sent to everybody, and leave it to the sole source, which does not. | Having no sole source with several radios. |

## Two ways
No single choice is right. A radio that fails every two seconds still carries a hundred times what a steady modem does, so holding it back would only move the stall.
A type now takes both the fastest link and the one that answers soonest of those that have been up for 5 s. They are the same link unless the fastest is new, lossy or far.

The slowest of a second's burst of findings, in seconds, on seeds 1 to 4. The first three rows are the swarm's cases without their faults.

| the faster link | one way | two ways, and summaries by the link that answers soonest | and that link does the next repairs |
| --- | --- | --- | --- |
| 1.2 s of delay, and a queue that overflows (13014) | 3.3 to 13.7 | 4.5 to 7.4 | 3.4 to 4.9 |
| 1.2 s of delay, up for 1.4 s at a time (14099). The mesh alone takes 5.3 to 6.5. | 16 to 37 | 11 to 27 | 4.5 to 6.2 |
| Unicast with 88 ms, up for 1 s at a time (14824) | 33 to 36 | 5.2 to 14 | 6.0 to 14 |
| A cable that loses 90% | 38 to 72 | 12 to 16 | 12 to 15 |
| A broadcast that loses 80% | 13 to 21 | 11 to 24 | 12 to 15 |

With the middle column the fast link, being idle, took each repair first and lost half of them again. It now leaves those to the other that lie within 10 s of that one's rate from the listener's
first hole. If the other cannot keep up, the holes pass that mark and return to the fast link. The cost is the median beside a clean far link: 2.1 to 2.6 s in the first row, where it was 1.3.

Two ways brought out the stall of seed 1414. Bytes first left by the fast radio, so their sole source did not count them as lost to a node without that radio, and left them to the lottery.
Relays that had heard them repeated did, and left them to the source. With several radios such a source now takes them all. That node waited 6 to 14 s with one way, 25 to 58 with two, and now 5.7 to 7.1.

## Figures
From the simulator, on seed 1 alone. The teams of three ran for 20 s.

| case | before | after |
| --- | --- | --- |
| Unicast at 20 Mbit/s beside a link of 1, both towards a base: the good link, Mbit/s (alone it has 10.7, and now 11.7) | 0.6 | 9.0 |
| The same, both from the base | 0.6 | 6.1 |
| The slow link in those two, kbit/s | 616, 648 | 136, 312 |
| `"auto"` as a share of the declared rate's goodput: broadcast at 20, 6 and 0.25 Mbit/s | | 91, 89 and 92% |
| The same for unicast at 20 and 0.25, and for duplex at 20 and 0.128 | | 97, 90, 101 and 99% |
| `three-radios`: the worst node's share, late records, and the p95 of findings | | 47%, 1 of 191,634, 8.2 s |

With unicast's caution, a broadcast rate that was too high never fell: 89% and 811 drops at 20 Mbit/s. It now has 35 drops. The first gauge, which any six queued frames lowered, gave 100 and 95%.

Of 485 cases of `--focus radios` that ended, 5 had late records, and 4 had waits that the same cases lack with one radio. Seven more never ended: the checker sought a way for a want over a radio that it does not count.
Three of the four had one cause: a node that overheard bytes took them to have reached all who hear their sender *on any radio*. It then left them to the origin as repairs, while the origin left them to it by lot.
The fourth was the swarm's: it compared groups that only a modem joined, which was up a quarter of the time and full. Such a radio now ends with the first one's links.

Findings missed their goal of 5 s because a repair on the modem waited 3.8 s for a summary. That delay suits a round in which everybody tells of every run, and a lone record needs only one run told.
On seeds 1 to 3 with poses at 1 Hz, their p95 was 7.9 to 8.6 s, and 4.7 to 5.0 s with a wait of 0.95 s. The modem was no busier. The scenario itself now gives 4.7 to 4.8 s on seeds 11 to 13, with claims at 0.55 s, 44 to 51% on Earth and none late. Not waiting for the other listeners' summaries gained nothing.

## How soon `"auto"` is up to speed
Its share of the declared rate's goodput in the first 5 s, and in the next 5 s, for three nodes on seeds 1 to 3:

| rate, kbit/s | broadcast | unicast | duplex |
| --- | --- | --- | --- |
| 50 | 56, 69% | 42, 24% | 80, 89% |
| 250 | 70, 93% | 96, 98% | 97, 100% |
| 6,000 | 80, 94% | 82, 102% | 94, 101% |
| 20,000 | 88, 117% | 82, 101% | 90, 101% |

At 50 kbit/s it misses the goal of 90%, and poses are late. Slots, frames and beacons stay those of 1 Mbit/s, so the guide says to declare a slow rate.
With broadcast, 4 poses were late at 250 kbit/s, and the radio dropped 200 to 440 frames a run at 20,000.

## Admitting time-sensitive records
They went by the first radio's air. Two writers of a stream that only a modem carried had 1.6% of their records delivered, and findings stood still.
A meter and a report for each radio would make a write wait for several announcements. A type is priced by one radio instead, and all prices count against one limit, which errs towards refusing.

A swarm case (`radios-83006345`) jammed a unicast modem of 65 kbit/s for good, with 1,457 of 1,698 records late. The price of the modem was lifted whenever its links seemed far or down, and a jam makes them seem both.
Its price also left out the headers and answers of small frames, so it took 41 kB where the same radio alone takes 25. Now only a link with air of its own is excused for its delay, a teammate counts for 2 s after its last frame,
and each radio is priced by the same formula. The case has 35 late of 497. A shared radio with a long delay now limits the streams that it carries, which it did not.

The checker excuses a refusal by a further radio's air only while that links two nodes which the first does not, and for 4 s after.

## An idle link
An idle pair on a gateway sent 274 bytes a second with their IP headers, even with short headers of their own. Now each end sends a frame every 25 s.

A longer promised pace was not built, since bulletins, probes and inquiries wait for a ride in a beacon. So each beacon is still made, and left out if none of those is in it.
The price is that a cable which is cut while idle is noticed only once it is needed. Shared radios keep their beacons, which carry the slots and find newcomers.
So does a link whose other end is away.

## Fast unicast beside broadcast
[Trains](trains.md) has the design that replaced this. Without any, `dock` delivers 2.9%. A prototype tried a neighbour with one bare frame behind a broadcast, and sent trains of eight frames, each answered.

| try, on 70 s of `dock` | goodput, Mbit/s | late of 29,190 |
| --- | --- | --- |
| Trains without gaps, and one measurement for all senders. Fast frames kept broadcasts off the channel for up to 60 ms. | 16.6 | 21 |
| A gap when no broadcast has come for 6 ms, a measurement for each sender, and a quicker search after a fast link ends | 29.6 | 0 |

The second gave 57% on the whole of `dock`, with none late. It leaves the other listeners almost nothing meanwhile.
