# A late digest put a node in step beside a deletion

**Found by** a model tester, on seven real nodes with full air.

**How it showed.** A node turned in step, and 2.8 s later gave a value that a neighbour had deleted 30 s before.

**Cause.** By reading, and it fits those times: a node is out of step while a digest is overdue. The digest ended that although it differed, and began 4 s of grace. The recorded run was not played again.

**Fix.** The grace ends no later than the wait for the digest would have.

**Tried.** Not to count a walk that took over 4 s if a later digest differed. With that, a node whose keys were rewritten faster than the radio was never in step.

**Cost.** None on the air.

**Test.** `a_node_is_not_in_step_beside_a_neighbour_that_tells_no_digest`, whose new part failed without the fix.
