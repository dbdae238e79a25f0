# A suspend counted towards the age of history

**Found by** a model tester.

**How it showed.** Nodes that were frozen for 35 s pruned history with `keep = "30s"`, at an age of about 5 s of running.

**Cause.** Ages grew by the time between two ticks, however long.

**Fix.** One tick adds at most 2 s.

**Test.** `budget::retention::a_pause_adds_nothing_to_an_age`.
