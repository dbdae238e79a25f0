# A full node on Btrfs refused writes for seconds, with no snapshot

**Found by** a model tester of the fix for snapshots, which had made it worse.

**How it showed.** At 4 MiB/s, 152 of 1,198 writes were refused, for 5.7 s on end. 0.8.0 refused 44.

**Cause.** Btrfs frees a removed segment only with its next commit, and the node pruned no more until then.

**Fix.** A removal that frees nothing starts a `syncfs` on another thread.

**Test.** `tests/bugs/fixed/btrfs-stops-writes-without-snapshot.py`.
