# Deleting small values on a full node stopped its poses

**Found by** a model tester who reviewed the fixes of room. Its cause, fix and test are in [rewrites-fill-budget-with-checkpoints](../room/rewrites-fill-budget-with-checkpoints.md).
