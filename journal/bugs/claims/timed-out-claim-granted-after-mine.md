# A claim that had timed out was granted after `my_tasks` had left its task out

**Found by** a model tester who reviewed the changes to claims.

**How it showed.** A node out of range claimed a task that it took to be held, gave up, and asked for its tasks. In range again, the list was empty and
the claim was then granted.

**Cause.** The list confirmed only tasks that were the node's own or had an open ballot. A claim that waited for a barrier had neither.

**Fix.** It also queues a confirmation behind every call on a task that is open.

**Cost.** The list takes as long as those calls.

**Test.** `mine_comes_after_an_earlier_claim_of_a_task_that_seemed_to_be_held`.
