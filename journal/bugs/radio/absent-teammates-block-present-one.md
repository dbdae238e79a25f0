# Calls to absent teammates block a present one (open)

**Found by** a model tester.

**How it showed.** With 99 teammates absent, 52 of 150 warnings between two nodes on a cable were late or lost.

**Cause,** from reading. `retry_at` in `crates/link/src/scheduler/dedicated.rs` calls each absent node every 60 ms while there are poses. Those frames wait 3 s for ARP in the one socket's buffer, at 42 kB a node.

**Test.** `tests/bugs/open/absent-teammates-block-present-one.py`.
