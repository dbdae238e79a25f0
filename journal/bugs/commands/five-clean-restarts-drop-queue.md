# The fifth clean restart dropped the rest of a released range

**Found by** a model tester. Questions for ranges had caused it.

**How it showed.** Of 30 queued commands, the last 18 never ran.

**Cause.** A question names four earlier boots. The first boot's old release comes again after each restart, and then passed for one to a boot that had crashed.

**Fix.** A release rules commands out only if its boot has not stopped cleanly on this disk.

**Cost.** None measured by itself.

**Test.** `five-clean-restarts-drop-queue` failed before the fix, and held in ten runs of ten after it.
