# Versions with a counter, in place of pacing

This replaces the pacing of busy keys, which the entries on `busy-key-beats-later-write` and `fast-type-beats-later-write` describe.

## The problem

A version counted milliseconds and writes in one number. So a key that was written over 1,000 times a second ran ahead of the clock, and beat later writes.
Version 0.5.0 held back the answers until the clock had caught up. That took 185 lines, saved leads, three kinds of refusal, and a second way to number the
records of types with a high `max_rate`. Two cases were left. A write on top of a teammate's unanswered burst took over its lead. And three nodes that shared a
time-sensitive key drove it over 10 s ahead in 20 s.

## The choice

A version is 2^52, plus the epoch × 2^53, plus the milliseconds × 1,024, plus a counter. Those three nodes now end under 5 ms ahead. A batch that writes one key 32,768 times
is answered at its commit, not after 33 s, and leads by 32 ms.

| option | why not |
| --- | --- |
| A counter of 12 bits | Versions of epoch 0 would pass 2^53 in 2039, and so not fit a double. |
| Versions up to 2^64, for 1,023 epochs | Programs store versions in SQL's signed integers. There are 511 epochs, where there were 4,095. |
| Rewrite stored versions | Tokens and floors have them too. An old version is below every new one of its epoch and time, which is all that is needed. |
| The counter beside the time, in a record's head | A head that changes its length shifts the payload against the base of its delta. So it follows the payload, and only if it is not 0. |
| Round a heard version up to the next millisecond, so that the counter stays 0 | Two nodes that answer each other within a millisecond would run ahead. |

## What it costs

- A bulk `latest` record has 2 more bytes on the disk and on the air. So has a time-sensitive one whose node follows a faster clock than its own, or writes twice in a millisecond.
- After any disk fault, versions pass 2^53. Before, that took 1,024 faults.
- A key that is written over a million times a second still runs ahead, and nothing holds it back any more.

## Rolling upgrades

"An old version is below every new one, which is all that is needed" was wrong. A model tester upgraded one robot, wrote a key there, and wrote it three seconds later on a robot
that still ran 0.5.0. The earlier write won everywhere. Only the last of these options was built.

| option | why not |
| --- | --- |
| Keep coarse versions until every member has been heard on the new format | Nodes learn that at different times, so the same loss comes at the switch. Busy keys run ahead until then, and for good if one robot is dead. |
| Compare old and new versions on one scale, in the node | Clients compare the numbers too. A library drops a value that is below a deletion which it has seen. |
| Convert each old version when it is read | The least code. But a program that has stored a version would take an older value of another origin, under its new number, for the winner. |
| The origin writes its value again | Until that robot is upgraded, and for good if it dies, the earlier write wins among those who have both. |
| **Whoever has both copies the old value, under today's version of its time** | Chosen. All nodes make the same copy, and values without a rival stay as they are. |

A write is stamped above the refined version of all that its writer has seen, so a copy beats no reply. The earlier record waits one commit for the copy, so no reader sees it win meanwhile.
That is one commit for each such key.

This must tell the two scales apart, and a robot whose clock says 2000 gave versions that looked like old ones of epoch 110. So today's start at 2^52. That takes no byte more on the disk, and the
air leaves the bit out. A team that had used 511 epochs under 0.5.0 has versions above that, and nothing is copied there.

A time-sensitive value outlives an upgrade only on its origin, which sends it again as a survivor. So that is simply sent under the refined version, and old marks and floors are refined to match.

The record check then objected to two rolling upgrades, and reading found a third case.

| case | cause | fix |
| --- | --- | --- |
| Seed 2036: `confirm` called four copied writes lost | A copy's run follows nothing. On a node whose stream had forked at an earlier restore, it passed for a value of the lost past. | The table keeps the original's place while the copy is current. Comparing versions would have missed a wait whose *successor* was copied. |
| Seed 3028: 15 later writes had lower versions in their receipts | The checker compared the two scales as numbers. On refined versions it has no objection. | None. The manual says not to compare them. |
| The earlier write won for some commits | A backlog behind it used up the step's budget before the copy was entered. | A node's own copies are outside that budget, like its writes. |

## Restarts that added up

A boot starts at its ceiling, 4 s ahead. Teammates took that for a faster clock, put their own ceilings 4 s above it, and started there. So after ten restarts in turn a write beat one that was made 10 s later.

A boot's first versions are now flagged as ahead, which moves no clock. That alone would leave the sum on a key that both write. So the headroom above a version that is ahead is
4,096 versions, and not 4 s: such versions rise with the writes, and not with the time. After 4 s of uptime the lead becomes the clock, or a team whose wall clocks have gone back would keep a lead for every key.

Telling the two kinds apart by their counters, without the flag, was not built: a node that follows a faster clock has counters too, and its listeners would commit for each pose.
The cost is that after a teammate's restart, one more of its values can wait for a commit at a node that only listens.
