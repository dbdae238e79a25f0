# A power cut left the stamp behind, and hid a restore

[The tail's room](../../tail-room.md) has replaced this fix, and closed what it left.

**How it showed.** Power failed within a second of the first `latest` write since a backup, which `rsync --inplace` then put back. The node noticed nothing, and read the older value.

**Cause.** [The stamp](rsync-checksum-restore-unnoticed.md) is the only sign of that restore, and another thread synced it up to a second after the answer.

**Fix.** A shared bulk `latest` write is answered only after a sync of the stamp. A commit with a time-sensitive record does not take that sync: the answer waits for the next commit, which follows at once.
If such records are in every commit for a second, one of them takes it after all, as one in each second ends a lease already.

**Why a new sync.** Without one, the disk is the same as if power had failed just when the backup was taken. Setting the stamp before the commit's own sync would make every torn commit pass for a restore.

**Cost.** Medians of 300 writes of 100 bytes from Python, on ext4 on a virtual disk at a load of 27, in three alternating runs: 2.4, 2.2 and 2.6 ms before, and 2.8, 3.1 and 2.4 ms after. An `all` type took 1.8 to 2.6 ms in both.
Where the fsync is most of the time, such a write takes twice as long, and a pose that queues behind its commit waits for both syncs. Flash was not measured, and simulated disks keep no stamp unless a test asks.

**Left.** Commits without such a write can still be undone unnoticed in that second, as by a disk image. The node then lacks teammates' values that it had shown, and only clients' floors guard those.

**Tests.** `a_backup_that_is_written_in_place_after_a_power_cut_is_noticed`, `commits_of_poses_take_one_fsync_and_keep_no_value_waiting_for_good`, and `rsync-checksum-restore-after-power-cut --stale-stamp`.
