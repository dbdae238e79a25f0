# One message over a quarter of the disk budget stopped its topic

**Found by** a model tester of connectors.

**How it showed.** With a budget of 4 MiB, a message of 1.5 MB was offered for ever, and no later one was saved.

**Cause.** The node refuses it with `DiskFull`, which the bridge [waits out](bridge-publisher-exit-loses-waiting.md).

**Fix.** A type's `max_bytes` in the status now has the limit that the budget sets. After a refusal the bridge asks, and drops and logs a message
above it. The error stays `DiskFull`, as programs of 0.4.0 expect.

**Test.** `tests/bugs/fixed/bridge-large-message-blocks-topic.py`.
