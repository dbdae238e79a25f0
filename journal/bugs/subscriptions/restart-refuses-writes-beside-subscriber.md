# A restarted node refused writes although its subscriber had read all

**Found by** a model tester who reviewed the fixes of room. Its cause, fix and test are in [spared-readers-refuse-small-writes](../values/spared-readers-refuse-small-writes.md).
