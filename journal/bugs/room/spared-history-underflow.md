# Pruning subtracts below zero while reads fail

**Found by** the swarm, in `--focus keys`. A debug build panics in `ends_sparing`.

**Cause, by reading.** A run's limit is asked for twice, and has fallen in between. The bytes to spare then exceed it. A release build wraps round, and prunes up to that limit: history that it should spare, and nothing that is owed.

**Fix.** The subtraction stops at zero, so all of that run is spared.

**Test.** `crates/sim/tests/regressions/keys-222337.toml`.
