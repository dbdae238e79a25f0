# A false finding of a mesh lasted until a restart

**Found by** a model that read the code, before [floods](../../floods.md) were released.

**Cause.** Only floods test a finding, and a node that fans out sent none.

**Fix.** Once no frame has waited behind a flood for 60 s, a node floods 3% of the air again. After 90 s it floods all, and the finding fades as before. One frame that waits renews it.

**Cost.** A mesh that is idle for that long loses its finding, and finds it anew under load. Busy pipes can make a frame wait too, so a false finding may last as long as they run.

**Test.** `a_fan_out_ends_unless_frames_keep_waiting_for_floods`. No scenario shows it, since the simulator has no other traffic.
