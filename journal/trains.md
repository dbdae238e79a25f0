# Fast unicast beside broadcast

[Pipes](pipes.md) replaced trains in 0.8.0.

This replaces the prototype at the end of [several-radios](several-radios.md) (a8e12144).

## The problem
Wi-Fi broadcasts at its lowest rate, and sends to a near neighbour at fifty times that. In `dock` the landers got 2.9% of the maps.

## What shows that a link is fast
| try | result |
| --- | --- |
| The prototype: only the spacing of frames at the listener, and off with over 0.2 ms of jitter | 57% in `dock`. Real processes on a busy host had over 2 ms of jitter. Spacing also cannot show that a radio's latency eats the gain. |
| Only the time from a train's start to its answer | As good in `dock`. On real processes, with a channel that serves senders in turn, it never began: each trial waited for a broadcast of 12 ms, and those stop only for a bid. |
| Spacing earns the bid, with the known jitter added to the gap | It never began either. The measure of jitter is the worst of ten seconds. |
| **Spacing earns the bid unless jitter explains all of it, and the sender's clock keeps it** | Real processes: 12 MB in 7.6, 8.2 and 8.2 s with the search, at a load of 65 on 32 cores. Broadcast moved 6.4 MB in 60 s. After a fall to 1 Mbps the slowest warning took 96 ms. |

Failed trials are paid from the search's share. After a fast link ends, the search has 25 times its share for 5 s. The next rover so finds the dock in 0.2 to 0.9 s, where the first takes 2.5 s.

## The length of a train, and the gap after it
Goodput over 65 s of `dock`, on seed 1. None of these had a late record.

| frames | gap | Mbit/s |
| --- | --- | --- |
| 6 | 0.8 ms when no broadcast has come for 6.5 ms; a pause of bulk ends the trains | 27.9 |
| 6 | 0.2 ms after each | 28.9 |
| 6 | The same, and trains outlast pauses | 29.3 |
| 6 | 0.08 ms, or 0.4 | 28.8, 27.7 |
| 11 | 0.2 ms | 30.3 |
| **6** | **0.2 ms, and 150 ms of patience in place of 70** | **29.5** |

Eleven frames are the 150 ms that a fall to the broadcast rate allows. But a neighbour that leaves costs four tries for each frame, and so 600 ms. Six cost 3% of the goodput.

## What stands between 57% and the goal of 65
The bound of 83% counts 390 µs a frame. With its acknowledgement, its retries and their back-off the model takes about 507, and home frames and repeats take 17% of the air. That leaves 70%.

| cost | points |
| --- | --- |
| An answer and a gap for every six frames | 7 |
| The 4.6% of the air that other nodes' bulk keeps | 3.5 |
| Six searches, and pauses | 2.5 |

So 65 needs both trains that can make records late, and nothing left for the claims and findings of others.

## The cost elsewhere
`backlog` has no fast link, and its goodput fell by 0.3%. `kestrel-wifi` and `jitter` are unchanged.

Guarded slots have no room for trains, so a team with hidden nodes gains nothing.
