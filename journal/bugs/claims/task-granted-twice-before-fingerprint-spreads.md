# Two copies were granted a task before the team had either fingerprint

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Two directories both fitted the last fingerprint. One claimed through a mule, and the other beside the voters.

**Cause.** A boot notes its fingerprint once it has recovered, and the same replies granted its task.

**Fix.** A barrier follows each new fingerprint, and no task is confirmed before it has passed. Asking as many teammates as a recovery does was considered, and would stall a node whose teammate dies just then. So with an odd number of voters, two copies of a voter that recover at once and are then cut apart can, by the code, still both pass.

**Cost.** One more round trip for the first grant after a reboot. Through a mule, that is one more tour.

**Test.** `a_task_is_confirmed_only_once_the_team_has_the_new_fingerprint` was seen to fail without the wait. `task-granted-twice-before-fingerprint-spreads` and both variants held in ten runs of ten.
