# Teams of 128 nodes, and how far a pose goes

Figures are from `rille sim` on seed 11, unless they say otherwise. Lines and grids use the carrier-sense radio. The host's load was 30 to 200 on 32 cores.

## The problem

Sets and frames had 128 places, but a team file allowed 32. A distance had four bits, and `relay-line` has 21 hops. Hearing and Report each had
a byte for every node, and two items of 130 bytes do not fit a home slot. Every pose was passed on to the whole team.

## Distances

| option | outcome |
| --- | --- |
| A byte for every node in every report | Not built: 192 bytes. |
| Pages of 32 places in turn | Not built: a change would take four times as long for each hop. |
| Changes first, told twice, and eight others in turn | Chosen, for teams of over 32. |
| Count to the team's size before a node is taken for gone | Not built: at 15 s a report, an absent relay would be waited for for many minutes. |
| A horizon just past the last distance that has nodes all along the way | Chosen. A compact team still counts only to 15. |

Teams of up to 32 keep their form. The reports of `hops-total-32`, `hops-patchy-32` and `all-total-32` were the same byte for byte.
So a full relay in a line of 12 to 32 nodes still cannot tell an absent node from a far one. The new form would mend that too.

A large team's Report has no figure for each node. A window of places in turn would give figures older than the report's age.

## `hops`

| option | outcome |
| --- | --- |
| Go by the distances alone, with no change to frames | Not built. They lag by a report for each hop, so the warnings of a node that has just woken would stop after three. |
| A count with each held part | Not built. A node could pass on a stream's fifth record and not its fourth, and the listener would wait until that expired. |
| A count in each relayed part, kept for each feed, and raised to what the node's own distance allows | Chosen. It costs a byte in relayed parts of such types. |

The first build helped only nodes that said that they heard the origin. The swarm showed that to be wrong: with `hops = 1` and losses in bursts, two cases had
late records that had none without the limit. A link now counts for as long as it does for distances, and neither case is late.

## What was checked

- `--focus hops`, seeds 1001 to 1300: one was late, and none had another violation. `--focus large`, seeds 101 to 124: none failed.
- 128 real processes in a grid, for 30 s with two writers: no violation, at most 25 MB each. The 500 ms were not judged: 2 of 882 were late, at a load of 200.
- `relay-line` on real processes for 30 s, with one relay killed and two wiped: no violation, and it settled in 104 s. 4 of 10,800 were late, at a load of over 100.

## Cost by neighbourhood: built, and not in the product

Every teammate still has a home slot everywhere, and timers are set for 32 neighbours that all write. Three changes wait on the branch `crowd`:

1. A silence in a crowd must be rarer before it passes for a hidden node.
2. Nodes that are far apart share home slots.
3. Beacons and summaries are timed for the nodes within two hops, and for the origins that have news.

| delivered, % | product | 1 and 2 | all three | with the longer round | goal |
| --- | --- | --- | --- | --- | --- |
| `hops-total-32` | 5.1 | 43.8 | 57.5 | 54.0, and 54.3 and 40.4 on seeds 12 and 13 | 55 |
| `hops-patchy-32` | 2.8 | | | 44.6 | |
| `all-total-32` | 29.7 | | 64.0 | 64.6 | 80 |
| `relay-line`, first 2 minutes | 7.9 | 25.1 | 50.0 | | 70 in 10 minutes |

The two middle columns also have the changes for depots, serial radios and faint links. The first change was not measured by itself.
`hops-total-8` and `all-total-8` are unchanged, at 79.5 and 93.8. The median claim in `hops-total-32` falls from 8.2 s to 1.2 to 1.5 s.

Shared slots made more poses late when 32 writers start together. These are the late ones in eight seeds of `large-team-meets`, whose test allows 319:

| shared grid | late |
| --- | --- |
| The cells of a team of eight | 859 |
| Callers keep their slots | 808 |
| And every node does, at first | 572 |
| Callers do, and slots have the size of the team's | 577 |
| And the round is as long as the team's own was, which is the longer round above | 241 |

The guess that unknown nodes' slots were the cause was wrong. Two other guesses gained next to nothing: the urgent budget for 10 nodes (56.0 to 56.4 on `hops-total-32`), and
the pacer for 16 (49.0 to 49.3 on `relay-line`).

## What stands in the way

- In `relay-line`, duplicates take 2.1 parts of air for 2.5 useful ones. How much of that is a line's unavoidable overhearing is not known.
- Through full relays, 19 in a row, 4.7 MB crossed in four minutes on 100 Mbps. The likely cause is that acknowledgements take up to 2 s for each hop.
- `fleet` takes over 160 s to simulate for 10 s, with no function above 4%. It has not been played to its end.
- Admission still adds up the whole team's time-sensitive demand, whatever the `hops`. Hearsay is still told for each node and run.

With the three changes and the longer round, all of `relay-line` delivers 52.3%, with none of 215,820 late and claims at a p95 of 11 s. `all-total-32` delivers 71.2% on seed 12.
