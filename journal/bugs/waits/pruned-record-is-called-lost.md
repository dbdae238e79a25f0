# A wait said "lost" for a record that had arrived and was pruned

**Found by** the swarm (`keep-250411`), and again by a model tester in a random team.

**How it showed.** Both nodes of a pair had pruned a record by its `keep`. The writer was killed, its teammate lost its disk, and a repeated wait said "lost".

**Causes.** There were three.

| cause | fix |
| --- | --- |
| Acknowledgements are saved every 30 s, and pruning by age did not wait for that. | `prune_until` notes what is replicated, in the same commit. |
| The writer remembered only the last stretch of replicated bytes, and a new disk begins another. This was my first guess, and did not cure the case. | It keeps 16. |
| A teammate's "I have only a gap" counted as "I have never had it". | The answer to a probe says whether its node has had a disk fault. If so, the wait says "unknown". |

The writer cannot tell the last for itself: the team's epoch names no node, and rises only when a hold ends.

**Cost.** A flag in the probe, and up to 15 more ranges in `P`. At first that entry always had a further byte, and was saved for claim messages too. Those few bytes led `a_voter_is_refilled_at_the_limit_of_names` into a stall of full disks, which other sizes of disk also show without them. A carrier that restarts forgets the flag, which turns "lost" into "unknown".
Where the team has given up more holes than it lists, a record among them that no node has still counts as lost.

**Tests.** `keep-250411` among the regressions, and `a_record_stays_replicated_when_its_only_keeper_loses_its_disk_after_both_have_pruned_it`. The simulator's checker still takes "unknown" for "lost".
