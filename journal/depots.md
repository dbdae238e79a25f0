# Repairs fall to the nodes that lack nothing

## The problem
In `kestrel` the rovers are the bottleneck. Each sleeps for 22% of the shift, and hears nothing while it sends. The lottery gave them most of the repairs, and a
mix from a rover serves one needy listener fewer than the same mix from a lander.

Shares are picture / delivered, in percent. A *cut* is 32 minutes of the shift with its sleeps scaled to match, and links that are up for 30 s on average.

## What was tried
| who goes first | run | before | after |
| --- | --- | --- | --- |
| Nodes that write next to nothing, while a teammate is away | `kestrel-short`, seeds 11 to 13 | 77.3 / 65.9 | 78.2 / 68.8 |
| | 8 hours, seed 11 | 91.7 / 79.9 | 92.3 / 82.1 |
| **Nodes that lack next to nothing, while another is far behind** | cut, seed 11 | 85.7 / 83.4 | 86.9 / 88.7 |
| The same, with the turns and the lone sender's survey | cut, seed 21 | 82.3 / 67.4 | 83.4 / 69.9 |

The second rule needs no landers: a rover that has caught up is a depot too. Without any condition on being behind, `backlog` lost 9%.
The lottery alone gained only 0.7, so a depot's repairs also count for more in its bid: 1.35 times in the runs above.

These changed the delivery of cuts by so many points, on one seed each. Those marked ‡ are from factorial screens, in which effects can mask each other.

| change | points |
| --- | --- |
| A bid of 1.1 times ‡ | −1.1, and −11 for the worst node |
| Depots among hidden nodes too, in `tube` ‡ | −0.4, and −0.7 of picture |
| A depot is behind by a twentieth of the most, and not a fifth ‡ | 0 |
| Listeners count to the power of 1 in a bid, and not 0.5 ‡; or 0.2 | −5.8; −3.9 |
| A hole counts twice at most for what it holds up, and not five times ‡; or twelve times | −3.9; −0.3 |
| Twice the search ‡; less worth for bytes far beyond a hole | +0.2; −0.2 |

## The cuts misled
Over eight hours of seed 11 that gave only 91.9 / 80.1. A real sleep is fifteen times as long as a cut's, and rovers that had caught up then bid too much. These are the first 190 minutes of that seed:

| design | shares | bulk that a listener had, % of the air |
| --- | --- | --- |
| No depots | 89.4 / 81.8 | 8.0 |
| A bid of 1.6 times † | 89.9 / 80.7 | 9.8 |
| 1.35 times | 90.0 / 81.9 | 8.7 |
| 1.35 times, for the landers alone | 89.9 / 82.8 | 8.3 |
| **1.15 times** † | **89.9 / 83.8** | 7.4 |

† A depot was also at most 250 kB behind. That changed the run with 1.35 by 0.1, and was left out. The factor was chosen on this one seed, and no whole shift has been played with it.

## What stands in the way
The balance between new bytes and repairs is on a ridge. More new bytes fill each frame for more listeners, but lie behind the sleepers' holes. More repairs let rovers catch
up, and then mixes serve fewer. The cut-set bound ignores order, so it counts the bytes behind holes.

Not tried: sending only one origin's backlog during each sleep. A sleeper would then have a hole in one stream, and could use the new bytes of all others.
