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

## An upgrade that cannot tell

Version 0.4.0 did not note a type's `to`. A node that holds records which a cursor has not read, and which its file now leaves out, was either their recipient or their carrier. The two leave the same log.
0.5.0 guessed from the change time of the team file, and was wrong both ways: [a cursor missed records](bugs/upgrades/upgrade-after-reopen-discards-unread.md), and
[a carrier delivered](bugs/upgrades/upgraded-carrier-delivers.md).

Such records are now *disputed*. They are kept as a former recipient's are, and shown to nobody, until the operator says which. Status names both commands. The team file's time is no longer read.

| option | why not |
| --- | --- |
| Refuse to start until the operator has answered | Poses and claims would stop for a question about one type. |
| A command on the stopped node | It would write the log as whoever runs it, and `rille restored` has had bugs from that. A call also wakes the open subscriptions. |
| Dispute without a cursor too | Every upgraded carrier would be asked, and only a named cursor is promised that its records stay. |

**Cost.** A true carrier with a cursor on the type is asked too, and keeps what it carried at the upgrade until it is answered or the cursor is deleted.
