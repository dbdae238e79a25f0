# Other traffic passed for a mesh's copies, and the finding outlasted it

**Found by** a model tester of the change to [floods](../../floods.md), before that was released. After other radios had taken 70% of a channel for 20 s, bulk stayed at a fifth for minutes.

**Cause.** Only many overlapping frames, or a full channel, could end a finding. Frames that were paced by it gave neither.

**Fix.** A dozen prompt frames in a flood's shadow end it, and it fades while none waits there.

**Tests.** `tests/bugs/fixed/other-traffic-passes-for-mesh.py`, and those of `link/scheduler/mesh/shadow`.
