# After a restart, a node read a short-lived value that it had seen replaced

[lineage.md](../../lineage.md) has replaced the traces.

**Found by** reading: [the fix for long-lived values](../values/replaced-value-returns-after-restart.md) left it open.

**How it showed.** The type's expiry was 8 s. a wrote "go", and b replaced it with "stop". b rebooted, a sent "go" again, and b's `get` gave that.

**Cause.** The broken invariant: *a read gives no value that has lost to one which the node has shown and which may still live.* Such types have no floors, which
would put an fsync before each pose.

**Fix.** For each type and origin the table has a Bloom filter of the keys that have been shown. A value from before the restart is no key's winner while the filter of another origin has that key, and
no value of that origin is back. The read says that it is not in step.

Two simpler rules were weighed. Withholding all values from before the restart would also hide the keys that have one writer, which most have. Noting only the keys that were seen
with two writers misses a loser that first arrives after the restart.

**What is left.** A listener saves the filter within 250 ms of an origin's first value of a key. A crash before that commit leaves the disk of a node that never had the value, so the loser
is read, by clients without floors. Having that first value wait for the commit was built. With syncs of 150 ms it made 6 of 1,767 poses late, where
`bulk_moves_although_a_slow_disk_puts_every_record_in_danger` allows 3. The deadline was preferred.

**Cost.** Up to 256 more commits for a type and origin, and again after ten minutes of silence. The filter has 256 bits, so
where several nodes write hundreds of keys of one type, `get` and `scan` withhold most values from before a restart, for 10 s at most. An own survivor without a rival is now given.

**Tests.** In `crates/core/tests/calls/urgent/air/survivors.rs`: `no_read_goes_back_to_a_value_whose_successor_a_restart_has_taken`,
`a_brief_value_is_read_after_a_restart_if_it_has_no_rival_or_that_is_back_or_it_is_new` and `a_listener_soon_saves_that_it_has_shown_a_brief_value`.
`no_crash_forgets_that_a_brief_value_has_been_shown` is expected to fail.
