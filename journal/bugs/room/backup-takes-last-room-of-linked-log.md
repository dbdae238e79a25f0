# A backup took the last room of a log on another disk

**Found by** a model tester, on 0.8.0, from an earlier one's lead.

**How it showed.** A node's `log/` was a link to a data disk. `rille backup` to that disk exited with 0 and left 10 MiB, and the node pruned 16 to 20 of its 66 images. With the whole directory on that disk, the backup was refused.

**Cause.** `check_room` in `crates/daemon/src/backup.rs` takes the device and the free room of the node's directory, and not those of `log/` or `files/`.

**Fix.** It looks at the disks of all three.

**Test.** `backup-takes-last-room-of-linked-log`.
