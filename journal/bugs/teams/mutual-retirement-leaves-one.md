# Two nodes that retired each other left one voter

**Found by** a model tester of claims.

**How it showed.** Two of three, cut off, each asked to retire the other. Both took effect when they met, and the one voter that
was left could never add a node.

**Cause.** Only the asker checked that enough nodes were left. Listeners agree to everything.

**Fix.** No more retirements take effect under a roster than leave two voters, and the round for the next roster settles which.
The others stay pending, hold up no claim, and take effect once the team has grown.

Having listeners refuse was thought through and dropped. Split votes could then block every later retirement, and a node that
replays old messages on a blank disk could give the loser its majority long after.

**Cost.** For a moment the node that stays may answer *retired*, and its tasks may be granted to others.

**Test.** `two_nodes_that_retire_each_other_leave_a_team_of_two_that_can_grow`.
