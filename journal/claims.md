# Claims: why the protocol looks like this

The problem: P7 on a mesh where a one-way trip takes 50 to 300 ms or hours, nodes restart all the time, disks may be
old, and every byte competes with the map. The host gives ordered, durable broadcast.

## One register for each task, not an instance for each generation

A register that any node changes in a Paxos round needs no log and no catching up on generations. Claim, release and
complete are idempotent functions of the value, so a round that was overtaken can simply be run again.

## Trips for a grant

| option | trips | result |
| --- | --- | --- |
| Plain rounds | 4 | Built first. Releases still take it: p99 861 ms with 8 awake, 1,001 with 6, 1,118 with 5. |
| A bid, with everybody counting the overheard promises | 3 | Chosen. p99 635, 809 and 1,030 ms, for one more byte. |
| A fast round that a majority decides | 2 | Not built. After a split vote and two lost disks, nobody can tell which claimant won, so the task is either stuck or unsafe. |
| A fast round with a three-quarters quorum | 2 | Not built. Kestrel often has just six of eight awake, so the slow path would set p99. |

Refusals are the common answer for hot tasks, so they take a barrier: 2 trips and 119 bytes, against 4 and about 450
for a round. They also leave other nodes' rounds alone.

Bids opened a hole that I saw on paper: teammates could finish a dead boot's bid after the next boot's `Mine` had left
the task out. A bid is therefore taken only while its boot is the newest known. There is a scripted test.

## Boots: sets, not counters

I first planned one (counter, boot) for each node, to keep the state bounded. On paper it fails because recovering
nodes may reply: an unrecovered boot with a high counter looks newer than a later boot that recovered with a low one,
so its forgotten reply still counts. Sets have no such case. With ordered streams, a boot costs each node 8 bytes once,
and the whole check is a count in the header. The price is 8 bytes of state for each boot, for ever. Dropping boots
that precede a recovered one looks possible and was not tried.

## Trusting order

Votes and recovery replies are deltas, which is safe only if the listener has missed nothing. Rather than rest P7 on
the host's ordering across lost disks, each message names its predecessor (2 to 3 bytes). A gap then costs a snapshot
and never a wrong answer. Comparing digests of the state instead was rejected unbuilt: they differ whenever a round is
running, which would add a round trip to most recoveries.

## Waiting for a rival

Timers with backoff either pile up messages in a partition or, uncapped, leave a claim waiting for hours after it
heals. Counting the wait in barriers has neither fault. The 400 ms pause is a guess from the stated trip times.

## What the checks found

- One liveness bug, at seed 12545 of the generator at that time. A new boot's first message came before the end of its
  predecessor's stream. The predecessor's messages then cancelled the request for a snapshot, and a release waited
  for ever. Only a snapshot closes a gap now. There is a scripted test.
- My first random generator was weak. In 10,000 seeds it caught a trusted disk 4 times, a bare majority 11 times and
  the missing check of boots never, because overhearing heals nearly everything. With an action in which a node votes,
  forgets and changes sides, the counts are 38, 117 and 308.
- I expected three nodes to show the missing check of boots. They cannot: recovery there hears both others. The search
  for it uses five nodes and a fixed opening of four moves.
- The model check is a breadth-first search of its own, about 100 lines over the same model host as the random runs.
  Two searches were stopped unfinished after 15 minutes, with no violation so far: three nodes with two faults at
  depth 8, and five with a proposal in flight at depth 4. The tests keep depths that finish.

## Since then

Retirement at first left the majority and the recovery quorum as they were. [Rosters](rosters.md) replaced that, and the
witnesses by which a retirement was done. That entry also covers taking tasks away, and copies of a node.

## The long searches

As recorded with 0.5.0.

**Random runs** draw a team of 2 to 32, partitions, crashes between any two outputs, wipes, rollbacks, pruning,
retirements, other changes of the team, and tasks that are taken away. In half of them, calls pile up on a task. Then they
heal the team, first with up to three nodes still asleep if it has not changed, and demand an answer to every call. Last
they switch the retired off, and demand that every task can be handed back.

Seeds 0 to 99,999 break no promise. They hold 8.1 million calls, 447,000 crashes, 691,000 wipes, 529,000 rollbacks,
104,000 prunings, 300,000 requests to retire, 374,000 to change the team and 593,000 to take a task away. 79,000 of them end
on a later roster, 48,000 with newcomers. They take 47 minutes of one core of a busy AMD EPYC, in the dev profile.

**The model check** tries every order of its moves to a fixed depth, with two nodes contending for one task. From every
state it also heals the team and demands answers. A move is a call, a restart, a wipe, a rollback, or communication:
either one message or timer, or any group talking for one trip or until it falls silent.

| nodes | f | faults in a run | communication | starts from | depth | states, none with a violation |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 1 | 1 | single messages | an idle team | 11 | 1,370,102 |
| 3 | 1 | 1 | single messages | calls piled up during a release | 8 | 573,753 |
| 3 | 1 | 2 | groups | an idle team | 6 | 478,273 |
| 4 | 2 | 2 | groups | an idle team | 5 | 1,673,859 |
| 5 | 2 | 2 | groups | a proposal in flight | 3 | 86,830 |
| 5 | 1 | 1 | groups | a promise lost with a disk | 3 | 19,556 |
| 3 | 1 | 1 | groups | a call to take the task away | 6 | 503,235 |
| 3, then 2 | 1 | 1 | groups | a call to retire | 6 | 599,418 |
| 4, then 3 | 1 | 1 | groups | a grant under the new roster, lost with a disk | 4 | 58,197 |
| 3, then 5 | 0 | 0 | groups | one node alone in the new roster | 3 | 85,597 |

**Planted mistakes** exist only in test builds. The random runs and the model check each find a double grant for all
six.

| mistake | random runs with a double grant, of 3,000 | the model check's counterexample |
| --- | --- | --- |
| A disk that is not empty is trusted | 59 | 3 nodes |
| Recovery takes a bare majority that counts the node itself | 71 | 3 nodes |
| Boots are not checked | 44 | 5 nodes, after the lost promise |
| The next roster is entered without a collection | 27 | 3 nodes that become 5 |
| Closed nodes count votes | 2 | 3 nodes that become 5 |
| Any recovery under one roster counts under the next | 6 | 4 nodes that become 3 |

```sh
RILLE_SEEDS=0..100000 cargo test --release -p rille-claims many_seeds -- --ignored --nocapture
cargo test --release -p rille-claims model -- --include-ignored --nocapture
RILLE_SEEDS=0..3000 cargo test --release -p rille-claims how_often -- --ignored --nocapture
```
