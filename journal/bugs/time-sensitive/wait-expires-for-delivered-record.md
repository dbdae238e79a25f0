# Waits expired for records that had been delivered

**Found by** a model tester, once, after a dock's cable was pulled, and by reading, for poses behind relays.

**Causes.** The question and its answer went only by the best radio. An idle one that has failed passes for the best for seconds, longer than a warning lives.
And a wait ended with its record, though a far node's answer was on its way.

**Fix.** A question that has had no answer for 400 ms goes by every radio, and is answered on the one that brought it. A wait lasts until 4 s after its last question to a far node.

**Cost.** Such a wait that gets no answer ends up to 4 s later.

**What remains.** Over four idle hops, the question can arrive after a pose has expired. Sending it at once, and not with the next round, did not cure that.

**What is no bug.** The answer is "unknown", and never "lost". A neighbour whose host does not let it fsync within the record's life gives no other.

**Tests.** `wait-expires-after-dock-is-cut` had three of five waits expire, and holds in 10 of 10. `a_far_node_confirms_a_pose_though_its_answer_outlasts_that` was seen to fail without the fix.
