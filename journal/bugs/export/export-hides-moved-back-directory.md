# A start during `rille export` hid that a directory was moved back

**Found by** a model tester of the operator's tools. 01928e8 caused it.

**How it showed.** An old directory was moved back and exported into a pager. A start failed meanwhile, and the next one read a
replicated value as the one before.

**Cause.** `notice_move` took any lock on the log for a running node's, and left the sign unnoted. Binding the socket then erased it.

**Fix.** Only an exclusive lock is a node's. Beside a reader the start fails before it writes anything.

**Cost.** `rille init` cannot refresh a moved directory while it is being exported.

**Test.** `a_start_that_a_reader_of_the_log_keeps_out_hides_no_move`.
