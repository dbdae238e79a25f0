# A node whose values filled its lowered budget refused deletions

**Found by** a model tester of upkeep. Its cause, fix and test are in [task-names-stop-poses](../claims/task-names-stop-poses.md).
