# Upgrading a 0.3.0 node that was catching up let its older value win

**Found by** a model tester of the operator's tools.

**How it showed.** A node of 0.3.0 lost its disk, wrote a key alone, and was upgraded before it met its teammate, whose clock
was fast. Its earlier value won. Each version alone got that right.

**Cause.** 0.3.0 raises such a write when the lost past comes back. The upgrade began a hold with nothing in it, so neither
mechanism lifted the write.

**Fix.** The upgrade puts into the hold the disk's own writes that came after it knew of its loss, by 0.3.0's entry `D`.

**Cost.** A write that a teammate had acknowledged under 0.3.0 is not held, because a new epoch could beat a reply to it.
[It is raised later](upgrade-after-catching-up-loses-later-write.md) if need be.

**Test.** `a_write_that_format_1_took_while_catching_up_beats_the_lost_past`.
