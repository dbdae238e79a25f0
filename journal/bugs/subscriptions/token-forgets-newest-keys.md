# A resumed token forgot its newest time-sensitive keys

**Found by** a model tester who reviewed the fixes of subscriptions. Its cause, fix and test are in [token-repeats-poses](token-repeats-poses.md).
