# A late acknowledgement moved a cursor back after its origin had restarted

**Found by** a model tester of the clients. Its cause, fix and test are in [cursor-goes-back-after-teammates-wipe](cursor-goes-back-after-teammates-wipe.md).
