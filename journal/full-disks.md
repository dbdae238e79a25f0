# Draining full disks

## The problem

In `full-budgets` eight nodes fill 16 MB each while alone, and then meet. 0.3.0 delivered nothing in an hour (1,199
violations). Three nodes with 200 MB and records of 16 MiB did the same.

A record is pruned only when every teammate has acknowledged all of it, so every node must hold it whole at one moment.
0.3.0 kept an eighth of the budget for that, and moved all runs through it in step. With seven origins, the room filled
with the first parts of seven records, and none could become whole. The broken invariant: *some record can always reach
everybody*. It is the classic deadlock of jobs that each need a resource on every node.

## Options

Only the last was built. The others failed on paper.

| option | why not |
| --- | --- |
| Room for one record from each origin | No agreement is needed, but it takes 6.3 of 16 MB here, and a team of 32 could write no record above a sixtieth of its budget. |
| Drop parts of records to make room | A whole record that has been acknowledged cannot be dropped (P2), and two nodes can each complete a different one. Acknowledgements that are passed on could also not be taken back. |
| Everybody picks the oldest, or the lowest origin | Nodes know of different runs, and a wrong choice cannot be undone. |
| In step, and the record that is furthest goes first | Each rule that is free of deadlock has a zone in which two records may both advance, and a sender that takes turns keeps them there. |
| A fixed order of nodes, each after the one before | The first may be reachable only through the last. |
| The team agrees on one stretch of one run (chosen) | It needs every teammate, but so does pruning. |

The agreement is a register that keeps its greatest proposal and collects signatures (`bulk/transit.rs`). A node that
holds the bytes moves the stretch's end to the end of a record as it signs.

The transit alone was slow for small records. With one run moving there is nothing to mix, so three full nodes with 10 KB
tiles got 1,130 kbit/s, against 1,435 in 0.3.0 (12 seeds). Quicker agreement, and leaving repairs to the origin, gained
nothing. So 0.3.0's moving in step is kept, in a room of its own above the transit's: 1,489 kbit/s.

The two rooms take 11/32 of the budget and at most 22 MiB, whatever the team's size. It was an eighth and at most 16 MiB
for each node, so budgets above 176 MiB hold more than before, and smaller ones less. A record above a quarter of the
budget is refused, where it used to be accepted and could block its stream.

Halving the room for moving in step would give a small disk 3% more for records. It cost a fifth of the speed: 1,179 kbit/s for
1,469, and `full-budgets` settled in 18.8 minutes for 15.7.

Senders used to keep trying a full node's first hole, to learn that it had room again. Now the node says so.

## Result

`full-budgets` has no violation on seeds 1 to 5. With the transit alone it settled in 1,720 s on average, or 1,237 s with the new scheduler, and now in 973 s. The bytes alone need about 800 s: while
all are full only one run moves, so there is nothing to mix, and each agreement leaves the air idle for a second or two.

## Without a budget

0.3.0 never pruned without a budget, on the view that the user had not agreed to lose history. A full disk then refused
bulk for good, and the error blamed teammates that were owed nothing. Now the disk is the budget, as the team file's page
always said, but pruning starts only 12 MiB before writes would be refused. The price is that another program which fills
the disk makes the node drop history that nobody is owed. A named cursor still holds it.

At first a small disk held much less than in 0.3.0: of 48 MiB, 15 went to the log's reserve and its segments of 8 MiB, and
16.5 to draining. Both cannot be had with records of a quarter of the disk, since 33 MiB of tiles and 13.5 for one record leave
nothing for the log. So segments now follow the disk (1/64 of it), and without a budget a shared record may take an eighth.
That disk takes 130 tiles of 256 KiB, as with 0.3.0's binary, and three full ones drain records of 6.7 MB. The price is a lower
limit on records where Rille has under 128 MiB of disk. Larger disks still keep up to 22 MiB more than 0.3.0 did.

The zeros that are laid ahead of the tail do not follow the disk. When they did, a process that took every free byte used the
reserve up after 10,047 poses instead of over 30,000.

## A large last write

The log kept room to compact its largest segment, and a large commit makes a large segment. So that room grew *after* the
write had been accepted, and came out of the transit's. Two nodes with 16 MB, whose last write was their only record of 4 MB,
never drained. Cutting writes into commits of one segment mended that case, but received bytes make large segments too: eight
nodes then stood still, two of them with a segment of 498 KB in place of 128. Now the excess counts only against writes and
moving in step. A transit may borrow it, because its bytes are pruned soon after.

## What is left

Current `latest` values are never pruned, so enough of them use the transit's room up. A cursor that nobody reads on one
node stops that node from taking more, and so stops the transit for all.

## The room as a type

Eight of the store's fields were about room, and all of the store could change them. They are now `Room`, whose fields only `store/room` can see, and `check_room` asserts five invariants after each step of
the simulator. The reports of `kestrel-short`, of 12 seeds of the `room` focus and of a swarm of 30 were the same byte for byte. They took 137 s of processor time before and 133 s after, one run each at a load of 40 to 55.

The rules stay methods of `Store`, since nearly each reads the log and the runs. Methods of `Room` would have had to be handed both.
