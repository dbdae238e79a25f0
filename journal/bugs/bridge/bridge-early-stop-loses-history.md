# A stop in the first second lost a history

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** A transient-local publisher's messages were acknowledged, the bridge got SIGTERM, and the node had none.

**Cause.** A new subscription waits a second for histories, and a stop left them in DDS.

**Fix.** A subscription that ends is first emptied into the outbox.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-early-stop-loses-history.py`.
