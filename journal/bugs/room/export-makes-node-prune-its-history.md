# A slow export, backup or snapshot made a full node destroy its history

**Found by** a model tester.

**How it showed.** A node without a budget went from 984 images to under 200, and refused 33 of 80 writes.

**Cause.** It pruned until the free space rose, and open or shared segments free nothing.

**Fix.** [The node takes segments back from its readers, and stops pruning that frees nothing](../../withheld-room.md).

**Cost.** An export of a full node can lack what that prunes meanwhile, and says so.

**Tests.** `tests/bugs/fixed/export-makes-node-prune-its-history.py`, `history_stays_while_pruning_frees_nothing`, and `a_log_that_is_short_of_space_takes_removed_segments_back_from_snapshots`.
