# A bridge that restarted during a write saved the message twice

**Found by** a model tester of connectors.

**How it showed.** The node's fsync took 150 ms. The bridge was killed during a write and started again at once. Teammates got each such message twice.

**Cause.** The new run looked for the batch in a replay, which has only what is saved. The manual gave every program that same advice.

**Fix.** An empty batch now waits for the bulk batches that the node has accepted, and the bridge writes one before it looks. A batch that the
node has not accepted ends with its connection. Having every replay wait instead would have tied reads to a slow disk.

**Cost.** An empty batch holds up later bulk writes for one commit.

**Test.** `tests/bugs/fixed/bridge-restart-repeats-unsaved-write.py`.
