# `rsync -a` into a directory above a node passed for a restore

**Found by** a model tester of the operator's tools. 01928e8 caused it.

**How it showed.** Software was deployed with `rsync -a` into a directory above the node's, and a file was made one level higher
later. At its next start the node was catching up, and began an epoch.

**Cause.** Those two steps leave the times that moving the directory back and then removing the bad copy leaves.

**Fix.** While a boot lasts, its log is the newest, whatever happens above it. So the node lists the change times that it sees, and the
next start overlooks them. Demanding that the parent was written to in the same second would have missed `mv aside robot; rm -r bad`.

**Left.** If both steps happen between a stop and the next start, or in the last second before it, the two histories leave the same
inodes and times. The node then takes the safe one, which costs a meeting.

**Cost.** A few `stat` calls a second, and one small file. **Test.** `new_times_above_a_running_node_pass_for_no_restore`.
