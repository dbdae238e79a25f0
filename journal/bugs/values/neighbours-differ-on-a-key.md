# Two neighbours differ on a key after brief contacts

**Found by** the swarm, in seed 54005023 of `--focus contacts`. Seed 54004513 shows the same.

**How it shows.** At 219 s, n2 has a value of n0's map, and its neighbour n4 has none.

**Cause and fix.** Repair compared each origin apart. See [one comparison](../../one-comparison.md).

**Test.** `crates/sim/tests/regressions/contacts-54005023.toml`.
