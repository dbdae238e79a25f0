# A team that woke sent each living value once for each voter

**Found by** a model tester. After a restart of eight voters, the radio carried 9.7 times the bytes of 500 values.

**Cause.** Each holder puts its values back into a feed of its own, which no teammate has, and all sent those at once. Only the origin's survivors superseded them, as they came.

**Fix.** Feeds of copies supersede each other too, in the order of their boots, which is the same on every node. One that has just lost a value to another feed's equal copy pauses for 1.5 s, so one node sends at a time.
Each value can cause one pause, so a busy origin holds nothing back for good.

A part calls the superseded ones before it dead. So a node sends a listener a feed of copies only once that has the higher ones, or it could pass a value that it has from neither.

**Not chosen.** Putting values back into their origin's feed, as streams are, would send nothing again. But a superseded copy can be pruned, and nobody could fill its hole.

**Measured.** The script has 1.5 times the bytes. In the core's test, a holder is sent them 1.2 to 1.3 times, with or without the origin, broadcast and a power cut.

**Tests.** `a_team_that_wakes_sends_each_value_about_once`, and the script of this name.

**A side effect.** With fewer frames, the question whether a node is level had fewer to ride in. `a_node_that_has_restarted_is_in_step_only_with_all_living_values` took 8.2 s in one seed, at 20% loss.
Giving each answer twice did not help, since the questions were lost. They are now repeated sooner in the first second, while a meeting has frames anyway.
