# Status calls dead rovers in reach

**Found by** a model tester.

**How it showed.** From 10 to 23 s after waking, a rover said so of three that had been off for 20 s.

**Cause,** from reading. `explain_stall` in `crates/core/src/node/claims/watch.rs` calls each node near that is not yet known to be out of reach.

**Fix.** Only nodes that this one or a neighbour hears are called in reach, or started. Others to which a way is still known are "not heard here or by a neighbour".

**Test.** `tests/bugs/fixed/status-calls-dead-rovers-in-reach.py`.
