# Claims stopped after upgrading a team that had retired a node

**Found by** a model tester of the operator's tools.

**How it showed.** Four of five had worked under 0.3.0, also through restarts. After all four were upgraded, no node voted again.

**Cause.** 0.3.0 did not shrink the voters. The versions do not hear each other, so all four recovered at once, which takes five of five.
Shrinking takes a recovered majority.

**Fix.** A disk that 0.3.0 has left with a retirement in effect says so until the next roster. If the voters that are left are too
few for the usual rule, such a node recovers when all of them have replied, by the rule for a node that restarts alone. Each replier
that knows of a lost disk still counts against that.

I first looked for a rule without any cost: a vote that a disk has forgotten came after the retirement which it remembers. But the
votes of a retired node that is running do count, in 0.3.0 too, so a majority may have had it.

**Cost.** For that one recovery, the team survives one unnoticed fault and not two. A double grant takes two backups of 0.3.0 that
are put back without `rille restored`, and a grant that only they and the retired node voted for.

The same tester then found `upgrade-via-040-with-retired-node`. The first fix knew 0.3.0's state by how it kept boots, which 0.4.0's first start changes, so a team that
0.4.0 had already stalled stayed so. The claims now go by the log's format. A team of 0.4.0 that is upgraded between a retirement and its shrinking pays the same price.

**What is left.** If three of four are left and one has had `rille restored` before the upgrade, claims stay pending (that script with `--restored`). The mark may be true, and the
retired node may have voted: a grant by those two and one more disk, put back unnoticed, is on no disk that is left. With the default of two faults, that must not be granted again.
Status names the way out, which is to lower `disk_faults`. `such_a_team_of_three_does_not_go_on_with_a_restored_disk` shows it. It [breaks no promise](../../impossible.md).

**Tests.** `a_team_that_retired_a_node_under_version_0_3_goes_on_after_the_upgrade` and
`such_a_team_does_not_go_on_if_two_disks_are_known_to_be_old`.
