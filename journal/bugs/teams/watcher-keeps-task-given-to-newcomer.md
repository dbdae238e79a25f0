# A node that could not take up a growth kept showing a task as its own

**Found by** a model tester who reviewed the changes to claims.

**How it showed.** A node with a full disk could not list a newcomer. That took one of its tasks away, and the node's watchers went on showing it
as held. A claim of it hung, and status had no pending call.

**Cause.** Such a boot used to end at once, so it dropped each answer and change that named a newcomer. Since it runs on, that lasted.

**Fix.** From the moment that a boot knows of a growth, it shows its own tasks as unconfirmed, as the next boot will. A call whose answer it
cannot give is listed as pending, with that reason.

**Cost.** Until the node has taken the newcomer up, only a call says whether a task is its own. The tester's script wants the
watcher to name another node, which this one cannot do, so it still objects to "unconfirmed".

**Test.** `a_node_that_cannot_take_up_a_growth_shows_no_task_as_its_own_and_says_why_a_call_waits`.
