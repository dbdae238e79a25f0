# An export put a teammate's earlier alerts last

**Found by** a model's record check, in 19 teams.

**Cause.** An export ordered boots by the log, and a boot that is dated late is logged late.

**Fix.** A boot comes after those that its records name, which their placements have. A sweep logs feeds oldest first, and not while they wait for an earlier disk's.

**Cost.** An export decodes each copy's head.

**Tests.** `an_export_has_a_boot_that_came_late_before_the_next`, and the script of this name.
