# A cancel after the upgrade leaves a name without a file

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** Two plans arrived under 0.6.0, and the second was cancelled later. The name gave neither.

**Cause.** 0.6.0 marked the first as superseded on the second's arrival, and did not note whether a program had the second.

**Fix.** None is possible. Under 0.6.0, plans A and B arrive whole. In one history a program calls `receive_file`, gets B and does not remove it. In the other no program runs.
0.6.0 writes nothing for a read, so the disks are the same. After the upgrade B is cancelled. In the first history the name must not give A, which would be an older file after a newer one.
In the second it should. The node cannot know, so it waits, and gives both files by id.

The bytes' access time does not tell them apart: the node has read them itself, for the checksum, and `relatime` notes no second read. Giving B by name would be wrong in the second history too.

**Test.** `cancel-after-upgrade-leaves-name-empty`, among the assumptions since 0.8.0. It demands that `receive` names both files, that each comes by its id, and that the next file has the name.

**An independent check by a model.** It holds. Under 0.6.0 a `receive_file` changed no byte and no modification time in the node's directory.
