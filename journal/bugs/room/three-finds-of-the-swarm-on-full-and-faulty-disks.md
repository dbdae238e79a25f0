# Three finds of the swarm on full and faulty disks (open)

**Found by** the swarm. None is traced. Each test is in `crates/sim/tests/open`.

| case | how it shows | on f13f1fa6 |
| --- | --- | --- |
| `prefixes-7350350` | A full team never drains, so a wiped node is not refilled. | The same |
| `disks-9106043` | New task names are refused for a teammate whose disk had been full. Probably the closer figure of a small disk that teammates are now told. | Passes |
| `disks-9100009` | After an absurd floor, a write that is too large gets `CatchingUp`. The node takes the floor for a sign of a disk fault. | Passes |
