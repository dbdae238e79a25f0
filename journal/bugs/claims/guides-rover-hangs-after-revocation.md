# The guide's rover hangs after a revocation

**Found by** a model tester.

**How it showed.** `work` of `docs/guide/rover.md`, as printed, hung for as long as the rover was out of range. The guide says that only `claim_any` needs teammates.

**Cause,** from reading. `complete(wait=False)` waits for a majority if the task is not in `held()`, though the node knows that it is free.

**Fix.** Such a call gets `NotHolder` at once if the boot has recovered, the task's chosen state is free or another's, and no ballot or job is open for it. Only the node's own claim could then have granted it anew. In any other case it waits as before. `a_node_that_has_heard_of_a_revocation_refuses_an_ending_alone` has both sides. The claims' model search does not make this call.

**Test.** `tests/bugs/fixed/guides-rover-hangs-after-revocation.py`.
