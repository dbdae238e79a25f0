# The guide's rover hangs after a revocation (open)

**Found by** a model tester.

**How it showed.** `work` of `docs/guide/rover.md`, as printed, hung for as long as the rover was out of range. The guide says that only `claim_any` needs teammates.

**Cause,** from reading. `complete(wait=False)` waits for a majority if the task is not in `held()`, though the node knows that it is free.

**Test.** `tests/bugs/open/guides-rover-hangs-after-revocation.py`.
