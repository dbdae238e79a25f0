# A bridge with its own /dev/shm heard nothing

**Found by** a review of the known issues. 0.5.0 used only UDP, and worked.

**How it showed.** In a container without `--ipc=host`, the bridge found the robot's programs, and no message passed.

**Cause.** Fast DDS leaves all messages within a host to shared memory.

**Fix.** If programs on its host are found and none is heard at two looks, the bridge [joins anew](../../bridge-joins-anew.md) with UDP only. One mute program among others
is only logged, since it may just be frozen.

**Cost.** The first 10 to 20 s of volatile messages are lost, unacknowledged. A plain node loses all. A robot's only program that freezes just as it is found has the same effect,
and the bridge then stays on UDP until it restarts.

**Test.** `bridge-deaf-with-own-shared-memory`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted. It now checks both directions, and no longer ends at the log's line.
