# Known fault 19: a `none` record after later ones

**Found by** reading, beside disk seed 1205223. It was never seen.

**How it would show.** Damage takes the start of a boot's last `none` record, and the rest looks like the start of a short record. The subscriber's mark
stays inside the record, and a backup gives it after the next boot's.

**It is gone.** The code that was read has been replaced since. The test builds the case with 50 lengths of the rest, with the damage before and after the
restart. The rest becomes a gap of its own, the mark ends with the boot, and the backup gives nothing.

**Tests.** `the_rest_of_a_damaged_none_record_is_a_gap_even_if_it_looks_like_the_start_of_a_short_one` in `crates/core/tests/calls/damage.rs`.
