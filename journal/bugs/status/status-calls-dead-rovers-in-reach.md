# Status calls dead rovers in reach (open)

**Found by** a model tester.

**How it showed.** From 10 to 23 s after waking, a rover said so of three that had been off for 20 s.

**Cause,** from reading. `explain_stall` in `crates/core/src/node/claims/watch.rs` calls each node near that is not yet known to be out of reach.

**Test.** `tests/bugs/open/status-calls-dead-rovers-in-reach.py`.
