# Task names on full disks stopped the retirement that would free them

**Found by** a model tester, on four disks of 16 MiB without a budget that were full of records for a dead voter. In 6 runs of 7, names took the last room or a commit failed.

**Cause.** Without a budget, names were admitted against the whole disk, whatever else had to stay on it.

**Fix.** Once room is short, owed records and values are taken off the disk's figure for the node's own claims.
At first teammates were told that figure too. The tester showed that a full rover then stopped the team's new names for as long as it was away: `full-rover-stops-teams-new-claims`.

**Tests.** `names-on-full-disks-stop-retirement` and `names_leave_room_for_a_retirement_on_disks_that_are_full_of_owed_records`.
