# `DRAIN` is measured at the acknowledgements

## The problem
`DRAIN` divided what a teammate was owed by the share of the air that the pacer allowed. That is a ceiling, and not what a node gets. Six rovers each said 54 to 57 s, and took 106 to 110 s.
Relays were left out altogether.

## What was tried
Each figure is the estimate over the real time, asked 20 s and 40 s into a simulated backlog. The goal was 0.75 to 1.25.

| design | six senders | unequal backlogs | three senders in a line, the farthest | three behind one relay |
| --- | --- | --- | --- | --- |
| Each origin's measured rate at the teammate. Those that finish leave their air to the rest. | 0.87–0.99 | 0.96–0.97 | 19–25 | not run |
| And a distant origin's own report of its backlog | the same | the same | 1.36 | 2.7–4.7 |
| And the transfers to a node at each hop | the same | the same | 0.87–0.89 | 0.86–0.97 |

- **One rate for each teammate** was not built. It cannot be right for unequal backlogs, or behind another node's more urgent one, where the rate is near 0 and then jumps.
- **In a line,** the last relay sends its own backlog first, and only its neighbours hear how long that is. To the farthest node it looked like a steady writer that would never make way.
- **Behind one relay,** the senders take three quarters of the air until the relay has everything. So the teammate's rate says little until the first hop's work is counted too.
- **A wrong guess.** A remaining third too much was put down to hidden nodes. A trace showed that the node took its own report for a distant origin's.
- **A steady writer** never frees its air. Its rate therefore counts by how fast its debt shrinks, which is not at all.

## What it gives
| case | estimate over real time |
| --- | --- |
| One sender: one hop, three hops, or 30% loss beside poses | 0.95–1.02 |
| Behind a mission-critical backlog, or beside a steady writer | 0.99–1.04 |
| Three senders without broadcast | 1.14–1.16 |
| Cases outside the tests, on five more seeds: 100 kbps, two relays, lines with loss or without broadcast | 0.86–1.08 |
| A relay with a backlog of its own, timed until later arrivals have drained too | 0.48–0.95 |
| Two hops, of which the second loses half of its frames | 0.56–0.61 at first, and now 0.85–0.93 |
| Such a hop at three other places in lines of three and four, on three seeds | 0.84–1.20 |

The lossy second hop was a miss at first. While the first hop takes the air, the second has hardly been measured, and it later carried 0.35 of a clean link where its loss suggests 0.5.
Raising the cost of a loss to the power of 1.5 gave only 0.58 to 0.69, and was left out.

The estimate was right, and the sender was wrong. It stopped as soon as its only listener's promised frame was overdue, and half of those frames are lost.
Two nodes on such a link left 35% of the air idle. A sender now sits out as many losses in a row as happen once in 20 times, which changes nothing up to
a loss of 22%. The pair's idle air fell to 6.5%, and its goodput rose from 260 to 399 kbit/s. The price is that bulk goes on for longer into an outage of a lossy link.

It costs one more pass over the runs every two seconds, for each teammate in reach that is owed anything.

## Radios that leave a type out
The estimate first took the teammate's best radio for every type. A modem that kept it in touch made time out of reach count as time without progress, hid the relays, and a faster radio lent its rate.
Types are now grouped by the radio that they leave by, each group is measured apart, and the longest counts.

Relays' distances count every radio, so nothing says whether such a type's route beyond a relay is up. It counts as up while the teammate gets something every 10 s.
Counting the relay's progress too gave 1,125 s for 85 s. With no chain of radios in the team file, the answer is `never`.
