# Three finds of the swarm on full and faulty disks (one is open)

**Found by** the swarm. The first is not traced, and is in `crates/sim/tests/open`. The others are among the regressions.

| case | how it shows | on f13f1fa6 |
| --- | --- | --- |
| `prefixes-7350350` | A full team never drains, so a wiped node is not refilled. | The same |
| `disks-9106043` | New task names are refused for a teammate whose disk had been full. Its disk had less than half a reserve, which was taken off its figure, so it told the team 0. Names may now take an eighth of any disk. | Passes |
| `disks-9100009` | After an absurd floor, a write that is too large gets `CatchingUp`. The node takes the floor for a sign of a disk fault. [It must](../../test-corrections.md#a-first-log-that-is-shown-a-made-up-floor), and its message now speaks only of signs. | Passes |
