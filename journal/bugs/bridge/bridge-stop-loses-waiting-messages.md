# Acknowledged messages went with the bridge

**Found by** a model that reviewed the manual's limits, on 0.6.0.

**How it showed.** Bulk `all` messages that waited for the node were lost at SIGKILL or a power cut, 5 s after SIGTERM, and beyond 256 MiB.

**Cause.** They waited only in memory.

**Fix.** Each is appended to a spool and fsynced, beside the write to the node (`spool.rs`). The ledger has the last turn that the node has saved, and the write under way,
so the next run repeats none. Beyond 32 MiB the payloads are only on disk. With a full or broken spool the bridge stops taking messages. A subscription that ends is first emptied.

| Option | Why not |
| --- | --- |
| Only stop taking | DDS acknowledges on arrival, whether or not the message is taken. |
| Spool first, and write to the node from there | A state directory that cannot be written would stop the topic. |
| Spool only when the node is slow | The write under way would be in the spool and not in the ledger, and could come twice. |

**Left.** The moment from DDS's acknowledgement to the fsync, and what DDS holds while the spool is full. ROS has no call to put an acknowledgement off. No real power cut was tried.

**Cost.** Two fsyncs for each batch. A volatile topic now also has the ledger's four, of which two come before the write.

**Test.** `tests/bugs/fixed/bridge-stop-loses-waiting-messages.py`, with four variants.
