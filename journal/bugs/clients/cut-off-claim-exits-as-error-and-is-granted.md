# A claim that was cut off failed like one that was never sent

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The node stopped during `rille claim`, which exited with 1. The task was granted.

**Cause.** The repeat found no node, and its `NodeDown` replaced the doubt of the first try.

**Fix.** The doubt stands, in every client: the outcome is unknown, and the status is 4.

**Cost.** None measured by itself.

**Test.** `cut-off-claim-exits-as-error-and-is-granted`, also with `--revoke`, failed before the fix, and held in ten runs of ten after it.
