# An export put a teammate's earlier alerts last

**Found by** a model's record check, in 19 teams.

**Cause.** An export ordered boots by the log, and a boot that is dated late is logged late.

**Fix.** A boot comes after those that its records name, which their placements have. A sweep logs feeds oldest first, and not while they wait for an earlier disk's.

**Cost.** An export decodes each copy's head.

**Tests.** `an_export_has_a_boot_that_came_late_before_the_next`, and the script of this name.

**A lost disk's boots** are named by nobody, and still came last in 3 of 10 teams of the record check. A copy now notes that a later boot was logged before it, and its boot then goes by its versions.
That takes one byte. The test is `an_export_has_a_lost_disks_records_first_though_they_came_last`.
