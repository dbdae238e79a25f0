# Short pauses of a node add up to an age that no write has

**Found by** a model tester who reviewed the fix of [known 24](../time-sensitive/known-24.md), which caused it.

**How it showed.** A node was stopped for 0.9 s of each second. After ten seconds, no warning of a client without `called_us` was delivered.

**Cause.** A pause that began within 250 ms of the last took over that one's start, without end.

**Fix.** Each pause counts until the node has run for 250 ms since, in any number of pieces. Meanwhile the driver takes a turn every 10 ms, because
only a turn shows that it is running. In the script a write is now taken to be at most 3 s old.

**Cost.** 25 more turns after a pause.

**Tests.** `a_pause_stops_counting_once_the_node_has_run_long_enough_between_later_ones`, and `tests/bugs/fixed/pauses-add-up.py`.
