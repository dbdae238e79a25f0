# A latched topic stalled after a lost disk

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** A latched message went with the disk, and another publisher ended. No later message of the topic was saved.

**Cause.** Before it moves a message to the first key, the bridge reads the old key to see whether it was deleted. The floor of the lost write made that `CatchingUp` for ever.

**Fix.** If the node answers reads of the type, that error means that the message was lost and not deleted, so it is written.

**Cost.** A status call for each moved message.

**Test.** `tests/bugs/fixed/bridge-latched-topic-stalls-after-lost-disk.py`.
