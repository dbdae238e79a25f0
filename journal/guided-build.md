# Shipping the build that a profile guides

A node runs a little of everything at each wake-up, from cold caches, so the layout of its code matters ([node-cost](node-cost.md#a-build-that-is-guided-by-a-profile)). `scripts/package` now trains and builds with one command.
It trains on real nodes in `kestrel-short`, which counts twenty times, in `fast` and `kestrel-unicast`, and on a simulation.

## Thin or fat LTO

Packages had fat LTO, and I expected that to stay the best. With a profile it was slower to run, and five times as slow to build. Both builds have one codegen unit.

| against a release build of the same source | thin | fat |
| --- | --- | --- |
| A node | 0.76, 0.77, 0.76; in three more runs 0.77, 0.78, 0.78 | 0.81, 0.84, 0.81 |
| The runner with its radio | 0.84, 0.82, 0.81; and 0.83, 0.84, 0.86 | 0.83, 0.83, 0.78 |
| The largest node, MB, from 24.6 | 20.3 | 23.3 |
| A sender at 50 to 80 Mbit/s, ms for a MB, from 55, 57, 56 | 48, 54, 46 | 54, 58, 57 |
| Its receiver, from 36, 37, 35 | 24, 27, 24 | 28, 29, 26 |
| `scripts/package`, minutes, with four jobs on a busy host | 15 | 77, of which 60 for the last build, mostly on one core |

The first three rows are of two teams each, side by side at a load of 27 to 58, in 40 s of `kestrel-short` without sleeps, on seeds that were not trained on. No record was late.
That is the scenario that counts most in the training, so other loads may gain less. In one run each, the thin build simulated `patchy-short` in 0.75 of the time, and took as long as the release build for a write of 16 MiB.

Each variant is one build from one training run, so a part of the difference between them may be the training's chance.

A build for another architecture cannot be trained here, and keeps fat LTO.
