# A local record that has survived a restart outranks new ones

**Found by** the swarm (`--focus disks --seed 22001662`). The fix of [known 9](known-9.md) caused it.

**How it showed.** After a restart, a subscriber got a gap for new records of a time-sensitive `none` type, and `get` could give the older value. It takes a wall
clock that has gone back or stands before 1970, or versions that were ahead of it.

**Cause.** The counter of those versions started anew in each boot, since no such record used to outlive its boot.

**Fix.** It starts above the survivors. That costs nothing.

**Test.** `a_new_local_value_replaces_a_survivor_though_the_wall_clock_has_gone_back`.
