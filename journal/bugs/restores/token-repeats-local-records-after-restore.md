# A token repeated `none` records after a restore

**Found by** a model tester who checked a record of requests.

**How it showed.** A backup of 17 boots ago was put back. A token that had read everything brought all 100 of the backup's records again.

**Cause.** A token keeps the marks of a `none` stream's last 16 boots. The restored disk knew none of them, and no teammate can tell their order.

**Fix.** A disk that finds that it was put back notes where each `none` stream ends, under the [incarnation](cursor-misses-value-after-restore.md)
that it leaves. A token of that incarnation whose boots are all unknown came after the backup, and goes on from there. Versions cannot
say this, since records written after the restore may have lower ones. A damaged log notes nothing: it may have lost a boot in the middle.

The first version skipped records without a gap (disks 229): its token came from an emptied disk, and had been stamped anew on the way. So a token
keeps its stamp while the disk knows none of its boots, and one with fewer than 16 marks, which has dropped none, is taken as it is.

**Cost.** One table entry for each `none` type and restore. A token still repeats such records after a restore that leaves no sign.

**Tests.** `a_token_that_is_many_boots_ahead_of_a_backup_repeats_no_local_record_and_misses_none`
in `crates/core/tests/calls/subscribers.rs`.
