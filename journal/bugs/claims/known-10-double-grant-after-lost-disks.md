# A task was granted twice after more lost disks than `disk_faults`

This is `known-10-double-grant-to-copies --disks`. Fixed for faults that nodes notice at their start.

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** With `disk_faults = 0`, one of three lost its disk while the holder of a task was away. It and the third granted
the task again, with the same fencing number.

**Cause.** Recovery treated an emptied disk like an intact one, although the store knew the difference. So the number in the file
had to cover faults that were plain to see.

**Fix.** The claims are told when a disk opens empty, damaged or restored, keep that until they have recovered, and say it in each
message. Such a node needs n - W + 1 replies from teammates that have lost nothing, or one from every voter. Within `disk_faults`
that asks for nothing new.

**What is left.** Images that come back without `rille restored` are bit for bit nodes that slept, so only `disk_faults` covers
them. If every disk of the majority is lost, the holder's too, no trace of the grant is left: that history and one without the
grant end with the same disks.

**Cost.** Beyond `disk_faults`, the emptied nodes wait for absent teammates. If those are dead, that takes `rille resume --claims`.

**Tests.** `lost_disks_that_are_noticed_give_no_second_grant_however_many_they_are` and
`an_operator_can_have_a_team_go_on_that_has_lost_too_many_disks` in the claims, and
`an_emptied_node_waits_for_the_holder_although_the_team_is_set_to_survive_no_fault` in the core's calls.
