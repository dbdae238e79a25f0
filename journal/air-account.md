# What is left of the air in the shifts

Shares are picture / delivered, in percent. A *dense shift* has no outages, 2.5 times the writes, and an eighth of the usable time, with its sleeps scaled to match.
It takes a minute, and on seed 11 comes close to the whole one: 91.4 / 82.8 against 92.2 / 81.9 for `kestrel`, and 79.9 / 48.7 against 81.2 / 48.7 for `tube`.

## The account
| % of the usable time, at af501517 | dense `kestrel` | dense `tube` | whole `patchy` |
| --- | --- | --- | --- |
| Useful bulk | 64.8 | 59.8 | 57.3 |
| Bulk that a listener had | 6.1 | 8.2 | 9.7 |
| Bulk lost to noise | 7.9 | 7.6 | 7.5 |
| The radio's cost for each frame | 6.9 | 8.1 | 8.0 |
| Headers, seals and labels | 5.6 | 6.1 | 6.2 |
| Time-sensitive records | 3.4 | 4.7 | 5.5 |
| Feedback | 2.9 | 4.0 | 4.1 |
| Idle | 2.4 | 1.5 | 1.6 |

No kind of feedback takes more than 1.1%. Among hidden nodes, relayed poses take 1.3 to 2.1%, and hearsay and the election's table about 0.7% each.

## What a perfect choice of senders would give
A throwaway model had one scheduler that knows what every node holds, chunks of 16 kB, and the product's share of the air for bulk.

| the sender of each chunk | `kestrel` | `tube` |
| --- | --- | --- |
| Drawn by the bids, as in the product | 91.7 / 81.8 | 80.1 / 48.9 |
| Drawn by the tenth power of worth; the thirtieth | 92.2 / 83.0; 92.5 / 84.1 | |
| Always the best | 92.9 / 86.2 | 81.1 / 52.1 |

So greedy XOR mixes end about a point of picture above the product, far below the cut-set bounds of 94.8 and 86.2. No other rule of worth beat that by 0.1 in the model.
And the model charges nothing for silence. A rover that is passed over still sends ten poses a second, whose frames then take 1.4% of the air.

## What was tried in the product
Changes of the shares, from factorial screens on seed 11. The standard error of the picture is about 0.04 in `kestrel` and 0.13 in `tube`.

| change | dense `kestrel` | dense `tube` |
| --- | --- | --- |
| Shares follow the fifth power of the bids, not 2.4 | 0.0 / +0.4 | −0.4 / +0.6 |
| A node wins its own cell twice as often | −0.1 / −0.9 | +0.3 / −0.3 |
| Full frames whatever the slot | +0.1 / +0.3 | −0.2 / −0.4 |
| Bids follow frames three times more slowly | +0.1 / +0.1 | 0.0 / 0.0 |
| Bytes far beyond a hole are worth 0.9, not 0.7 | +0.1 / +0.6 | −0.3 / −0.5 |
| A hole counts half as much for what it holds up | +0.1 / +1.1 | |
| More first offers; a deeper survey | −0.1 / −0.2; −0.1 / −0.6 | +0.1 / 0.0; 0.0 / 0.0 |
| Another node's duty is worth 0.7, not 0.3 | −0.3 / −1.6 | −0.1 / −0.6 |
| It is worth 0.1 | +0.1 / +0.6 | |
| A depot is behind by 3% of the most, not 20% | +0.1 / +0.3 | |
| A further frame in each round while the queue is short | −0.1 / −0.5 | |
| No pause for a teammate that falls silent | +0.1 / +0.3 | |

The gains do not add up in the picture. Seven combinations gave `kestrel` 91.3 to 91.6, while delivery rose to between 83.5 and 85.2: what fuller mixes bring waits behind holes.
Repairing a sleeper's streams one after another, to release them sooner, changed nothing. The further frame turned idle air into more frames and duplicates.

The lower worth of another's duty and the stricter depots then played the whole `kestrel` shift, beside an early form of the [fix for split teams](split-teams.md).
It gave 92.2 / 81.8, as without them, and each cost `laggy` a point or two of delivery. So none of this table is in the product.

With 100 ms of jitter, full frames gained 1.9 points of delivery, and asking for no answers 1.7. They added 25 and 15 ms to the slowest thousandth of the poses, and were left out.

## Other workloads
| seed 31 | shares | bound, 16% set aside | what limits it |
| --- | --- | --- | --- |
| Four pairs that meet for 25 s in 90 | 75.6 / 63.3 | 80.5 / 78.5 | Meetings run at the full rate from their third second. Its late records led to [split-teams](split-teams.md). |
| Two to four nodes meet for 3 to 15 s | 68.2 / 48.7 | 72.4 / 57.8 | Not traced. |
| A mule among three groups | 64.6 / 45.4 | not solved | Not traced. |
| A rover and a lander are lost at a peak of tiles | 88.1 / 72.3 | not solved | The rover gets 31% of what it is owed: while the others have a backlog, a frame for it alone seldom wins. |
