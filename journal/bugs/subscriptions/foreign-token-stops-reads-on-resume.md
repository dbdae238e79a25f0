# A foreign token stopped reads once it was resumed

**Found by** a model tester who reviewed the fixes of subscriptions. Its cause, fix and test are in [foreign-token-stops-reads](foreign-token-stops-reads.md).
