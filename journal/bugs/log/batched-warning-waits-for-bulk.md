# A warning in a batch waited behind other clients' large writes

**Found by** a model tester of time-sensitive records.

**How it showed.** A warning that was written with a finding of 100 bytes came a second late, while other clients wrote 16 MiB records.

**Cause.** Bulk bytes queue for a share of the 4 MiB that may be unsaved, and the batch queued for its finding.

**Fix.** Up to 64 KiB of bulk bytes pass that queue with a time-sensitive record, whose own budget bounds how often. That is the size of a
write that joins any commit. A larger batch still waits.

**Cost.** None measured.

**Tests.** `a_warning_takes_a_small_record_past_the_writes_that_wait_for_the_disk` in `crates/daemon/src/api/writes.rs`.
