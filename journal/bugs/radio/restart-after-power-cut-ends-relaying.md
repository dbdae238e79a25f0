# A restart after a power cut made a far node skip the records from before the cut

**Found by** a model tester of fixes. It was left of [rebooted-origin-ends-relaying](rebooted-origin-ends-relaying.md).

**How it showed.** An origin lost power, wrote, and had its program restarted, all within a type's expiry. A far node got a gap for the first boot's living records, which its neighbour held.

**Cause.** The broken invariant: *an old record is not posted while a relay may be about to bring the one before it.* `awaits_past` held back only a boot's own records. The third boot's feed begins
with survivors of the second, which were posted at once.

**Fix.** Survivors wait like a boot's own records.

Reading showed a second way to the same gap, which that change would have widened. If several boots waited for a record that had expired, their waits ended together, and they were posted in the order of their
random names. Each that came after a later one was dropped. A feed that is released now first posts what its earlier boots hold.

**Cost.** A node that lacks the record before the first survivor gets the survivors up to two seconds later. A new record still ends that wait.

**Tests.** `a_restart_after_a_power_cut_does_not_end_the_relaying_of_the_records_from_before` and `boots_that_wait_in_vain_for_an_expired_record_come_in_their_order` in
`crates/core/tests/calls/urgent/air/restarts.rs`, and `tests/bugs/fixed/restart-after-power-cut-ends-relaying.py`.
