# An upgrade let the lost past beat a write that 0.3.0 had replicated

**Found by** a model tester of upkeep.

**How it showed.** A node of 0.3.0 lost its disk, caught up with a teammate that lacked its last write, and wrote the key again. The
team was upgraded before it met the one that had the old write, with a fast clock's version. The old one won everywhere.

**Cause.** 0.3.0 raises such a write when the lost past comes back, by its entry `D`. The upgrade dropped that entry, and held only
writes that nobody had acknowledged.

**Fix.** The upgrade turns `D` into the mark of [fresh writes](../values/known-1-older-value-wins.md), which are written again when an own
value from before the fault would beat them.

**Cost.** None beyond that mark's. A directory that 0.4.0 has upgraded has no `D` left.

**Test.** `a_write_that_format_1_has_replicated_after_a_fault_beats_the_lost_past`.
