# Recipients

## The problem

Every type went to every node. Fine tiles that only the landers use took the air of six more listeners, an absent rover
kept them from being pruned, and "replicated" said nothing about the rover that a command was for.

## What a carrier keeps

| option | outcome |
| --- | --- |
| Everybody still gets everything, at a low worth | The simplest, and chosen for `latest` types, whose room is bounded and whose repair compares whole tables. For `all` it would spend idle air and disk on copies that nobody reads. |
| A carrier prunes what the recipients have | Pruning is for good, so a recipient that loses its disk could not be refilled through it. |
| A carrier's need follows its nearer neighbours' summaries | With a recipient on one side and the origin on the other, two carriers hold each other's need down. |
| A carrier counts delivered bytes as done, in memory only (chosen) | Summaries, holes and chains work unchanged. It needs acknowledgements that can fall across several hops, so the neighbour that sees one fall counts a setback, as AODV counts sequence numbers. |

The first three were judged on paper. A carrier's acknowledgement thus proves nothing, and only recipients count for
"replicated". The swarm found two places that had trusted it all the same: a carrier vouched that a record which it had
dropped was lost (disk seed 4008), and carriers would not sign for a damaged hole that its writer had never sent (seed 340033).

## The way

Two hops of knowledge would do for `tube`, but in a longer chain bytes would go both ways. So nodes add a distance vector to
their reports, four bits for each node. Any one nearer neighbour is enough for each byte. With no way known, every
neighbour gets a copy, because any may drive there.

`tube-to-landers` without settling, seeds 11 to 13. The first row ignores `to` in the nodes, and counts the same bytes.

| | the landers' share of fine tiles | picture |
| --- | --- | --- |
| as in `tube-short` | 0.289 | 0.676 |
| routes alone (seeds 11 and 12, where the first row has 0.307) | 0.236 | 0.686 |
| a carrier counts for less as its backlog grows | 0.289 | 0.696 |
| and each listener for √(teammates / recipients) (chosen) | 0.368 | 0.702 |
| the same with the whole ratio | 0.441 | 0.690 |

The guess was that routes alone would gain the quarter. They lost, for two reasons. Far rovers spent air on first hops whose
bytes never got the last. And a frame for two landers lost to any frame of medium tiles for everybody, so those took the
air that was freed. The whole ratio gives the landers more, but then fine tiles go before the higher priority.

## Waiting for a named node

It is the wait for replication with one node's acknowledgement in place of any. For a `latest` value an acknowledgement
may pass over a place that a relay has voided, so the wait moves on to the key's newest value. A key that is rewritten
faster than acknowledgements return therefore keeps it open.
