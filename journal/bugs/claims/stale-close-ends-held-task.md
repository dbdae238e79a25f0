# A close ended a task that was granted after its caller had left

**Found by** a model tester, on real processes.

**How it showed.** A node was cut off during `close_tasks`. A teammate was then granted a task with that prefix. When the node returned, the task was closed, and its holder's `complete` answered `Closed`.

**Cause.** The closer looked for held tasks once. Its roster could be chosen at any later time.

**Fix.** It gives [notice](../../closing-tasks.md#a-close-and-a-grant-that-race) first, and no grant is proposed under a notice. The three checkers have lost their excuse for a grant that races.

**Tests.** `stale-close-ends-held-task`, `a_close_that_is_cut_off_ends_no_grant_and_holds_up_no_claim`, and the search with `IgnoreNotices`.
