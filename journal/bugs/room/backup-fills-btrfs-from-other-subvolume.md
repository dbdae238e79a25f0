# A backup to another subvolume took the last room of the node's Btrfs

**Found by** a model tester.

**How it showed.** Two testers each saw the node prune its history or refuse writes.

**Cause.** Each subvolume has a device number of its own, so they passed for two disks.

**Fix.** The backup compares the mounts' devices, for the node's directory and for its `log/`.

**Tests.** `tests/bugs/fixed/backup-fills-btrfs-from-other-subvolume.py`.
