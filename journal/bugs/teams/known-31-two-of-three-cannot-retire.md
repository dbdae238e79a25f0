# Two of three could not retire the third after `team change --disk-faults`

The way out works again. That it takes an operator has no fix.

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** With one of three dead and another restarted, `retire` stayed pending. Lowering `disk_faults` in the team files, as the
manual said, did nothing once the command had set that number.

**Cause.** The roster's number replaced the files', and changing it takes the majority that is missing.

**Fix.** The [lower of the two counts](../claims/double-grant-after-raising-disk-faults.md).

**What is left.** Two histories: the restarted node has slept, or an image of its disk was put back after it and the dead node had granted it
a task. The survivors' disks are the same, and in the second a vote would grant that task again. Only the operator knows which it is, and
`disk_faults = 0` is that word. A majority that is dead likewise looks like one that is granting tasks elsewhere.

**Tests.** The first script lowers the number and raises it again, which is now refused. `tests/bugs/fixed/known-31-two-of-three-cannot-retire.py`
only sets it, and is otherwise the same. Also `two_survivors_of_three_vote_after_a_restart_once_disk_faults_is_zero`.
