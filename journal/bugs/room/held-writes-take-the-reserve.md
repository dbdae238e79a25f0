# Copies of held values used up the reserve, and poses stopped

**Found by** a model tester of storage.

**How it showed.** A node saved 20 MB of tiles on a new disk, which another program then filled. When it met a teammate, it refused almost every pose.

**Cause.** The end of a hold writes each value again, and could take the last of the room because a copy frees its original. That room comes back only after
a compaction, and the other program may take it first.

**Fix.** Where the disk is the limit, copies leave the reserve, as teammates' records do. Under a budget nobody else takes what is freed, so they leave
only what a deletion does, and a budget that teammates' values have filled does not keep a hold from ending.

**Cost.** On a disk that others have filled, `latest` writes stay on the node until there is room again.

**Test.** `held_values_are_not_copied_into_the_room_that_a_full_disk_keeps_for_poses`.
