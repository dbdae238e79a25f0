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
