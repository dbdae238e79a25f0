# After a restart, a replay ended with success at damage

**Found by** a model tester who reviewed the fixes of subscriptions. Its cause, fix and test are in [replay-ends-at-damage](replay-ends-at-damage.md).
