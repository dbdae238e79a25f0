# A cancel after the upgrade leaves a name without a file

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** Two plans arrived under 0.6.0, and the second was cancelled later. The name gave neither.

**Cause.** 0.6.0 marked the first as superseded on the second's arrival, and did not note whether a program had the second.

**Fix.** None. Clearing the mark could give an older file after a newer one.

**Test.** `cancel-after-upgrade-leaves-name-empty`.
