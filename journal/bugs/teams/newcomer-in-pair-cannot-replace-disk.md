# A newcomer in a team of two could not get a new directory

**Found by** a model tester of the operator's tools.

**How it showed.** A team had shrunk to one founder and one newcomer, and the newcomer lost its disk. `rille team change --add`, which makes its
directory again, stayed pending for good.

**Cause.** A repeated addition waited for a majority, and the node that it was for was half of the team.

**Fix.** A node of a pair that has kept its disk answers alone. It is in every majority, so it knows of any boot that has voted. Taking n - W + 1 voters in any team
[let a task be granted twice](repeated-addition-makes-second-first-log.md).

**Cost.** None. **Test.** `the_last_teammate_of_a_newcomer_can_repeat_its_addition`.
