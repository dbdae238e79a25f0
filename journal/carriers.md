# Carriers: their word and their room

## Marked acknowledgements

**Problem.** A carrier acknowledges bytes that it has let go. So a type stopped between nodes whose files had different `to` lists, and each change voided all
acknowledgements. A team could not change a list one robot at a time without a stall.

**Design.** A summary has a flag that says "my own file leaves me out". A node whose file names the sender ignores that acknowledgement. At a change of its own
file it voids only what it has of new recipients. So all that a node knows of a recipient was said by that one as a recipient, and hearsay and the disk need no mark.
Format 5 already kept that invariant, since its types did not flow between different lists.

| option | why not |
| --- | --- |
| Reuse the mark of a guest | An observer always has that mark. A custodian could not tell its word as a carrier from its word as a recipient. |
| Take a marked word as zero | That is a setback, so each carrier with the old file would fetch the type's whole history for a node that does not want it. |
| Leave `to` out of the fingerprint | Status would no longer name a wrong file. It has 12 of the bits, which do not stop the type. |

No transit is agreed for a type on which files differ, since one of them might wait for ever.

The swarm cannot change a `to`. A seeded test does, with three lists, restarts, partitions and full budgets: 80 seeds passed. It has no disk faults.

## Every carrier yields

**Problem.** Only relays limited what they took, and only teams with guests dropped what they carried. A full member of a team without guests refused all its own
writes. With an absent observer in the team it dropped carried bytes and took them again, without end.

**Design.** Both conditions are gone. Three rules are new:

- A member's windows leave the room for a transit, unless the transit is of that run. It signs transits of the runs that it keeps. They also shrink to a 64th of the budget
  before its own writes are refused. With a relay's windows, an independent test found an eighth of the budget held for a recipient that had just left.
- Near its limit, a carrier with no recipient in reach says how much still fits. With "no limit" until it was full, a fast link sent 2.8 MB for each 200 kB of room.
  With recipients in reach, such a limit kept a relay at the slowest one's place (`guests-37`). A mule still overshoots once when over a fifth of the budget comes free at a time: up to 5 MB for 2 MB of room.
- A write that does not fit waits, as it does for a lagging reader, while carried bytes go. A first trial dropped them only when no key record at all had room.
  With a little room left it then refused a third of its images, and never dropped anything. Dropping before compaction has had its turn took 7.2 MB of air below.

**Measured** in the simulator, once each: a mule of 4 MiB beside a rover with 12 MB for an absent base, for six minutes. The mule writes 21 images.

| | images saved | air |
| --- | --- | --- |
| 0.7.0 | 0 | 2.4 MB |
| 0.7.0, with an absent observer | 6 | 33.6 MB |
| Now, either way | 21 | 4.6 MB, of which the images are 2.1 |

The cost: a mule of 8 MiB that holds 2 MB of its own ferried 17 to 20 records of 100 kB a trip, against 35 when it refused its own writes (real nodes, once each).

12 MB cross a member of 4 MiB in 4.2 minutes, as before.
