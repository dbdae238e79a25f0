# A read that lost its turn said that no node answers

**Found by** a model tester of clients.

**How it showed.** `rille scan` was paused in a large reply, and exited with "no node answers" beside a running node.

**Cause.** The broken reply counted as an outage, for which commands have no patience.

**Fix.** In both clients, a try that had reached the node is always followed by another. Only a try that fails at once uses up patience.

**Cost.** One more try when a node dies during a long call.

**Tests.** `a_read_that_the_node_breaks_off_is_repeated_without_patience` in `tests/client/endings.rs`, and
`test_a_read_that_has_lost_its_turn_is_repeated_without_patience` in `python/tests/test_endings.py`.
