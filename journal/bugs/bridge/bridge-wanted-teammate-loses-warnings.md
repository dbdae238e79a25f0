# After the bridge's restart, one teammate's subscriber made another's lose living warnings

**Found by** a model tester of clients and connectors. The fix of [bridge-unwanted-teammate-expires-warnings](bridge-unwanted-teammate-expires-warnings.md) caused it.

**How it showed.** Three programs each subscribed to one rover's warnings. After an outage of the bridge, only the program that was discovered first got those of the outage.

**Cause.** One loop served all teammates, so it could wait for every topic or for none. It stopped waiting at the first subscriber of any.

**Fix.** Each teammate's time-sensitive `all` topic has a flow of its own, which waits for its own subscriber.

**Cost.** The bridge reads such a type once for each teammate. **Test.** `tests/bugs/fixed/bridge-wanted-teammate-loses-warnings.py`.
