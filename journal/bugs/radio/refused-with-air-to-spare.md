# A time-sensitive write is refused with air to spare (open)

**Found by** the swarm, in seed 7710450.

**How it shows.** Small writes get `OverRate` 2.4 s after a flood has ended. Case 910295 has one such refusal too.

**Cause.** Not traced, for lack of time, and no fix was tried.

**Test.** `crates/sim/tests/sim/still_late.rs` plays `late/refused-with-air-to-spare.toml`, and expects it to fail.
