# A burst of large writes is refused just after a restart (open, not reached)

**Found by** the swarm: `rille sim --swarm --focus contacts --seed 11001568`.

**How it shows.** A node with a budget of 4 MiB refuses a write for want of room, although it needs at most 751 kB. Later writes are taken, and nothing is lost.

**Cause.** Not traced. It may be the 10 s in which a restarted node [spares its absent subscribers](bug-restart-prunes-under-open-subscription.md).

**Test.** `a_burst_after_a_restart_is_still_refused` in `crates/sim/tests/swarm_regressions.rs` is an expected failure.
