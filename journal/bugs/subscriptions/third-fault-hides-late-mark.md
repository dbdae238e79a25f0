# A third disk fault hid the mark of a late record

**Seen.** A lost disk's records followed a later disk's without `is_late`, after three faults, or two of which one went unnoticed.

**Cause.** The higher rank, or the later kind of disk id, passed for the later disk. Both only count the faults that a disk has heard of.

**Fix.** A record has no mark [only on proof](../../breaks.md#no-mark-only-on-proof). Otherwise its order is unknown.

**Tests.** `third-fault-hides-late-mark`, and three in `crates/core/tests/calls/breaks.rs`.
