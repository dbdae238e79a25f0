# Rescuing values from a deleted prefix overfills a full node (open)

**Found by** a model tester.

**How it showed.** A rover that was 20 minutes slow went down on disks of 64 and 256 MiB, and stayed so after a restart. 0.8.0 stayed up, and lost the tiles.

**Cause,** from reading. `Store::rescue` appends a copy of each value with no look at the room, faster than compaction frees the originals.

**Test.** `tests/bugs/open/rescue-overfills-full-node.py`.
