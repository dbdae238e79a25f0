# An image with a lagging clock hid the mark of a late record

**Seen.** An origin's image was put back unannounced. A token passed its new time-sensitive records, and moved. The lost records followed after a gap alone.

**Cause.** Between boots of one disk id, the lower version passed for the earlier boot.

**Fix.** Only [the chain of boots](../../breaks.md#the-chain-of-a-time-sensitive-stream) or an age proves that.

**Tests.** `a_lost_record_is_late_after_a_lagging_image_whose_own_records_have_expired`, and `calls/random_breaks.rs`.
