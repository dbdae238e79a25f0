# A late acknowledgement erased the marks of later time-sensitive keys

**Found by** a model tester who reviewed the fixes of subscriptions. Its cause, fix and test are in [cursor-goes-back-after-teammates-wipe](cursor-goes-back-after-teammates-wipe.md).
