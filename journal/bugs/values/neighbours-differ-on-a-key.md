# Two neighbours differ on a key after brief contacts (open)

**Found by** the swarm, in seed 54005023 of `--focus contacts`. Seed 54004513 shows the same.

**How it shows.** At 219 s, n2 has a value of n0's map, and its neighbour n4 has none.

**Cause.** Not traced. It was not reached.

**Test.** `crates/sim/tests/sim/still_late.rs` plays `late/neighbours-differ-on-a-key.toml`, and expects it to fail.
