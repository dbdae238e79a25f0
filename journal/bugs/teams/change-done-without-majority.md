# `team change --add` was done on a node that heard nobody

**Found by** a model tester of claims.

**How it showed.** Repeated with `--disk-faults 2` on a node that was cut off, it said `changed`, while the team had set 0.
Without that option it said so too, also if the team had retired the newcomer meanwhile.

**Cause.** A call whose nodes were in the local roster skipped its barrier. A team of two that has grown to three cannot
pass one until the newcomer runs, which takes this answer.

**Fix.** Nodes that have not recovered acknowledge barriers too, which counts for nothing else. A call that only adds is done when a
majority of its roster has heard it. One with a number of disk faults passes the barrier like any call.

**Cost.** A node that is recovering sends an acknowledgement of about ten bytes for each barrier, and again once it has recovered.
A newcomer's directory cannot be made again without a majority.

**Test.** `a_repeated_addition_is_not_done_on_a_node_that_hears_nobody`.
