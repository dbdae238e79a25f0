# Floods jammed a mesh that routes

**Found by** model testers of 0.8.0. Poses were late, none was refused, and bulk and claims nearly stopped.

**Cause.** Each radio repeats each broadcast, and all but one limit on bulk charged it as one frame.

**Fix.** Nodes [find the flood](../../floods.md), plan and admit by its cost, keep feedback within a budget, and send by unicast where that is cheaper.

**Cost.** At a team's first start, bulk rises more slowly for up to two seconds. The wire format has two more items.

**Open.** Where floods are very dear, records of the first seconds are still late: `floods-of-poses-are-not-refused`.

**Tests.** `meshes` in `crates/sim/tests/sim`, `poses-fill-slow-mesh`, and the `networks` cases in `regressions`.
