# The team's page made false statements

**Found by** a model tester. A deaf node's links were green, a healthy line had a permanent alarm, and a reload forgot one. A pending claim read "free", and an unsent file "3.0 MB of 3.0 MB".

**Cause.** The page had rules of its own, with fixed time limits and state that a reload lost.

**Fix.** `rille-view` judges nodes and links, and the page gets the rows of `rille status --team`, `rille claims` and `rille transfers`. `journal/team-view.md` has the design, what failed and the cost.

**Left.** The node keeps no order of its tasks, so only those that have changed since `rille view` started are sorted by recency.

**Tests.** The crate's own, `team_view` in the simulator, and `python/tests/test_view.py` in Chromium.
