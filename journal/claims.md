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
