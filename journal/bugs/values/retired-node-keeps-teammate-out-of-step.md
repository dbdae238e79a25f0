# A retired node kept a teammate out of step

**Found by** the audit, and traced by a model tester.

**How it showed.** A wiped node had all values, and its reads said `in_step` false for as long as a retired node ran in range.

**Cause,** read from the code. A peer stays unmatched until a digest or a walk shows otherwise, and a retired node's digests are ignored.

**Fix.** Only teammates count for what a node is known to lack, as they did already for awaited digests. On the audit's data directories the node was out of step in 2 of 2 runs before, and in step in 2 of 2 after.

**Test.** `a_difference_with_a_node_counts_only_until_it_is_retired` tests the rule alone. No test of a whole team shows the bug: a script that cut a comparison short and then retired the peer passed without the fix too.
