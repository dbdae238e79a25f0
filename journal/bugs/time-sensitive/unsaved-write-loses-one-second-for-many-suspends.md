# An unsaved write lost only one second for many suspends

**Found by** a model's review of the journal.

**How it showed.** A write that was on its way to the disk during three suspends lived two seconds too long, if each was measured a second short.

**Cause.** The node kept only the time of the last suspend.

**Fix.** It keeps when it has noticed each, and how many. A teammate's record that waits for a commit is aged in the same way.

**What remains.** No test reads the kernel's own count, since no host here can be suspended.

**Test.** `a_write_on_its_way_to_the_disk_loses_a_second_for_each_suspend`.
