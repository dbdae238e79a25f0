# With a voter away, a power cut stopped a stream's confirmations for one `expiry`

**Found by** a model tester. It came with [the wait for undated records](undated-records-become-gap.md).

**Cause.** A holder confirmed nothing while the origin's earlier records were undated, though its own log had them, which is all that P2 asks. It could not know that, since it reads no copy before it can date it.

**Fix.** The disk notes each boot's last record that the log has with all before it (`confirm/ends`). Such undated records no longer hold up a confirmation, nor does the wait of the record itself for its delivery.

**Why a table entry.** The notes of copies say where those lie, and not whether any is lacking between them. Reading them all at each start would tell, but an undated hole cannot be told from an expired one.

**Cost.** About 25 bytes in each commit that has a copy of a stream's record.

**What is left.** If no teammate in range has the earlier record, a confirmation would leave it on one disk, while the absent voter may yet date it. The origin would have to send it without an age, only to be logged. That is not built.

**Tests.** `a_teammate_whose_log_has_the_undated_records_confirms_the_next`, the one after it, and the script of this name.
