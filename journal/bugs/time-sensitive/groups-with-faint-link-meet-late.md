# Two groups with one faint link met late

**Found by** a model's study of the air.

**How it showed.** In the first seconds, poses between the two nodes of that link took up to 3 s.

**Cause.** Each group took itself for the whole team, and filled the air in which the other's greetings came.

**Fix.** For 2 s after being alone, a node of a shared grid [keeps its guards and the slots of unknown teammates](../../hidden-pipes.md#late-records).

**Cost.** Bulk has less air for those 2 s, if a teammate is missing.

**Test.** `two_groups_with_one_faint_link_are_seldom_late_when_they_start`. Forty seeds had 92 late on 338cd33d, and 5 now.
