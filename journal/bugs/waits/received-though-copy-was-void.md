# A wait said "received" for a node that had only a void

**Found by** the swarm (`contacts` 108003635).

**How it showed.** A wait for a full node ended 0.6 s before that node got the deletion which stood for the value.

**Cause,** from the trace. The wait followed a copy of a teammate's tombstone, and the node had acknowledged a void in its place. A copy on a loan becomes void with no successor, and that was not marked as a skip.

**Fix.** Repaying a loan moves the start of the run's acknowledgement. A wait that rests on a teammate's tombstone also asks the node, whatever its acknowledgement says.

**Cost.** A round trip for such a wait.

**Test.** `a_repaid_copy_lies_within_no_acknowledgement` failed without the fix. Other changes had hidden the swarm's case by then, so that one proves nothing.
