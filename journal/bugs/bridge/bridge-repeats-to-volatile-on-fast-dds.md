# On Fast DDS a volatile subscriber gets a transient-local backlog's history (open)

**Found by** a model tester of connectors.

**How it shows.** A volatile subscriber of an `all` topic with `qos = "transient-local"` starts again, and gets up to 1,000 old messages, and the unacknowledged
batch twice.

**Cause.** A transient-local writer of RustDDS offers its history to every reader. Cyclone DDS skips it for a volatile one, and Fast DDS leaves that to the writer.

**Why it stays.** The cure is one condition in RustDDS's `matched_reader_update`, which looks only at the writer's durability. A volatile reader matches every
writer that a transient-local one does, so the bridge cannot keep them apart. Leaving out the repeat for Fast DDS would spare one duplicate, and would
become a loss on the day that either library is put right. No fix was built.

**Test.** `tests/bugs/open/bridge-repeats-to-volatile-on-fast-dds.py`, expected to fail.
