# Putting an `expiry` back ran a command twice

**Found by** a model tester. The type's `expiry` was lowered on all nodes and put back, within a command's life.

**Cause.** Under the short expiry the cursor dropped its mark of the caller's boot. Under the long one that boot's command lived again.

**Fix.** The inbox saves the expiry with which it serves. A higher one counts as a loss of memory, so older commands are dropped.

**Cost.** After `expiry` is raised, a command does not wait through the robot's restart until it has served for one expiry.

**Test.** `expiry-put-back-runs-command-twice`.
