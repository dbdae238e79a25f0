# A returning rover slows the whole team

**Found by** a model tester.

**How it showed.** A rover came back from 50 kbps. Six nodes on 1 Mbps went by 48 kbps, and refused 268 poses and 14 warnings.

**Cause.** The finding with the highest number won, wherever it had been made.

**Fix.** A finding that is brought to a meeting displaces no other. A measurement of the shared channel decides, and a node that stands alone follows two neighbours. [auto-evidence](../../auto-evidence.md) has the runs.

**Test.** `auto_rate::a_rover_that_returns_does_not_impose_the_rate_of_its_last_link`, and `tests/bugs/fixed/returning-rover-slows-whole-team.py`.
