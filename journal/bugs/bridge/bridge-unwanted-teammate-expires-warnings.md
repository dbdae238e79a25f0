# After the bridge's start, a topic without a subscriber made other teammates' warnings expire

**Found by** a model tester of fixes. The fix of [bridge-rejoin-loses-warnings](bridge-rejoin-loses-warnings.md) caused it.

**How it showed.** A program subscribed to one of two teammates' warnings. In the bridge's first three seconds it lost three or four.

**Cause.** One loop serves all teammates of a route. It waited for a subscriber of the unwanted topic until that message had expired, and so had those behind it.

**Fix.** The wait for a first subscriber ends once any teammate's topic has one. That [lost other warnings](bridge-wanted-teammate-loses-warnings.md), and a flow for each teammate replaced it.

**Test.** `tests/bugs/fixed/bridge-unwanted-teammate-expires-warnings.py`.
