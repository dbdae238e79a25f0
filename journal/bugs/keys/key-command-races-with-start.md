# `rille key` raced with a node's start

**Found by** a model's review of the code, on 0.6.0.

**How it showed.** It was not shown. A `key end` between the node's reading of its keys and its lock would reach no node, and the command's look at the lock could make a starting node exit.

**Cause.** The order of those two steps, and a look that took the exclusive lock.

**Fix.** The node locks first. The look takes a shared lock, and a node that meets only such locks tries again.

**Test.** `a_look_at_the_lock_keeps_no_node_from_starting`. The order of the two steps has none.
