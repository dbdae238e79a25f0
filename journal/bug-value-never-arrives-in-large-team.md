# One value never reaches one node of a large team (open)

**Found by** the swarm, in seed 7710892.

**How it shows.** One of 31 nodes still lacks a teammate's bulk `latest` value 25 minutes after the faults have ended.

**Cause.** Not traced, for lack of time, and no fix was tried.

**Test.** `crates/sim/tests/still_late.rs` plays `late/value-never-arrives-in-large-team.toml`, and expects it to fail.
