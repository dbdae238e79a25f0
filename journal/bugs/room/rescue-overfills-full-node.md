# Rescuing values from a deleted prefix overfills a full node

**Found by** a model tester.

**How it showed.** A rover that was 20 minutes slow went down on disks of 64 and 256 MiB, and stayed so after a restart. 0.8.0 stayed up, and lost the tiles.

**Cause.** `Store::rescue` appended a copy of each value with no look at the room, faster than compaction frees the originals.

**Fix.** The sweep waits while only the log's reserve is left. Open (`--findings`): mission-critical writes are refused for up to a second.

**Test.** `tests/bugs/fixed/rescue-overfills-full-node.py`.
