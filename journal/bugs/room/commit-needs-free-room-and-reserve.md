# A commit that needed the free room and the reserve failed again and again

**Found by** a model, on seed 173128 of `everything-173126`. A node on a full disk failed the same commit after each start, until those starts had used up its room.

**Cause.** Compaction moved 194 kB, with 172 kB free and a reserve of 116 kB. The reserve gives nothing to a write that it cannot save, and was asked for the whole commit.

**Fix.** It is asked for the part that found no room.

**Test.** `a_commit_can_take_the_free_room_and_the_reserve_together`, which fails without the fix.
