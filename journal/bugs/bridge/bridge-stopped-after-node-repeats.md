# A bridge that was stopped after its node repeated an acknowledged batch

**Found by** a model tester of clients and connectors.

**How it showed.** The node stopped while a batch awaited its acknowledgement. The bridge was stopped cleanly afterwards, and its next run published the batch again.

**Cause and fix.** Only the cursor said what was acknowledged, and it cannot move while the node is down. See [bridge-repeats-history-after-new-disk](bridge-repeats-history-after-new-disk.md).

**Test.** `tests/bugs/fixed/bridge-stopped-after-node-repeats.py`.
