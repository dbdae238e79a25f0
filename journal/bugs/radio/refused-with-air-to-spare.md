# A time-sensitive write is refused with air to spare (open)

**Found by** the swarm, in seed 7710450.

**How it shows.** Small writes get `OverRate` 2.4 s after a flood has ended. Case 910295 has one such refusal too.

**The first cause is fixed.** A flood of higher priority left a flow an allowance of 0, so its 0.1% of the air counted as a flood too. A flood is held to
the share of the teammates that are present, which the reports of those that had left used up. A flow within an eighth of an equal share is now never a flood.
`regressions/everything-7710450.toml` has that case.

**The second is open.** Records are priced with 800 µs for each frame. In cases 61011283 and 910295 the radio takes 54 and 58 µs and has no broadcast. A 64-byte value for seven neighbours
is then charged 3.1% of the deadline, on 9.6 Mbps. It needs a measured overhead.

**Test.** `crates/sim/tests/sim/still_late.rs` plays `late/refused-with-air-to-spare.toml`, and expects it to fail.
