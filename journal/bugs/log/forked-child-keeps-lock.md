# `rille run` found a log "in use by another process"

**Seen** once, in `teams_of_mixed_sizes_from_two_hosts_make_one_report` at a load of 60.

**Cause,** by reading. The runner opens a log several times to put history and backlog in place, while other teams' threads start nodes. A `flock` belongs to the open
file, and a forked child has that until it executes its program. So closing the log did not release the lock.

**Fix.** `FsDisk` unlocks when it is dropped, which releases the lock for every copy of the descriptor. The other locks are taken by processes that fork nothing, or are kept to the process's end.

**Test.** `a_copy_of_the_descriptor_does_not_keep_the_lock`. The race itself was not reproduced.
