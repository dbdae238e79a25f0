# A seal on a nearly full disk gave up the room ahead

**Found by** a model tester of the host. Its cause, fix and test are in [compaction-takes-the-reserve](compaction-takes-the-reserve.md).
