# `rille up --dir` refused its own directory after an add

**Found by** a model tester of field use.

**How it showed.** After `team change --add` on a team of `rille up`, the next `rille up` said that the directory was not empty.

**Cause.** It knew its team by comparing each node's whole team with the scenario's, newcomers included.

**Fix.** It compares the founders.

**Cost.** None. The emulated radio still has only the scenario's nodes, so `rille up` does not start a newcomer.

**Test.** `up_goes_on_with_a_team_that_has_added_a_node`.
