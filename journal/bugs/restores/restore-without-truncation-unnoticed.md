# `dd conv=notrunc` after a power cut went unnoticed

**How it showed.** Power failed within a second of the first commit since a backup, whose files were then written back without truncation. The node read an old value.

**Cause.** The stamp was stale, and the tail's room shows only a truncation.

**Fix.** [The tail has a hole](../../tail-room.md#a-hole-for-tools-that-do-not-truncate), which such a copy fills. That adds a kind of entry to the log, and no sync unless the budget is under 16 MiB.

**Left.** A copy that skips zeros or unchanged blocks. It is a known issue.

**Tests.** `a_backup_that_is_written_in_place_after_a_power_cut_is_noticed`, and `rsync-checksum-restore-after-power-cut --stale-stamp --no-truncation`. Both fail without the check of the hole.
