# A node that had heard a copy of itself claimed again 30 s after that drove off

**Found by** a model's reading of the manual, which said both that and "until it is restarted".

**Cause.** Frames in the node's name were once only a suspicion, so their effect ended. They now count only with proof that their boot is running.

**Fix.** That proof lasts until the node restarts, as the one from claim messages does.

**Cost.** After stopping one copy, the operator must restart the other, as status has always said.

**Test.** `two_copies_of_a_node_that_hear_each_other_notice_that_with_or_without_teammates`.
