# Jitter and access points passed for a mesh

**Found by** a model tester of the change to [floods](../../floods.md), before that was released.

**How it showed.** On a plain radio with 15 to 50 ms of jitter, nodes sent each frame to each teammate. About 1% of the poses were late, some were refused, and bulk got a tenth. Access points lost half of their bulk or more.

**Cause.** Jitter of a few gaps between frames makes the channel seem full, with as many early frames as a flood has. An access point's two hops met the threshold of two copies. One node's finding was enough for all.

**Fix.** Where frames come together, only a standing queue of 90 ms counts. A flood takes 2.6 copies, and half a copy a radio at a known rate. Among five radios or more it takes two finders.

**A first form** asked that one frame in sixteen come within 100 µs of the last, as they do in the simulator, whose jitter keeps their order. On real processes, where frames passed each other, a second model tester still had up to 259 poses refused. Now one frame that comes too soon is enough.

**Open.** Jitter before the radio brings no frames together, and still passes for a mesh: `send-jitter-passes-for-mesh`.

**Cost.** A model tester's mesh of ten, whose copies collide, is no longer found: `colliding-mesh-is-not-found`. It is as late as in 0.8.0. [The runs](../../regressions-of-speed.md#meshes).

**Test.** `jitter_and_an_access_point_do_not_pass_for_a_mesh`.
