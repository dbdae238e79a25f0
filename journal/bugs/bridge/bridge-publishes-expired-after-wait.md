# The bridge published an expired warning after a pause that fell into one of its waits

**Found by** a model tester of clients and connectors.

**How it showed.** The bridge was frozen for 6 s just after its start. It then published a warning with an expiry of 2 s at an age of 6.7 s.

**Cause.** The client checks the expiry when it hands a record over, and the bridge may then hold it for subscribers. A timeout of zero still lets its future run once.

**Fix.** The clock is read before each attempt to publish. **Cost.** None known. **Test.** `tests/bugs/fixed/bridge-publishes-expired-after-wait.py`.
