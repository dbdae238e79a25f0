# Subscribers were never told of some deletions

**Found by** model testers of histories and of values. It is also known fault 22.

**How it showed.** A node deleted a key and wrote it again. A subscriber got only the new value, and kept the other origins' deleted values for good.
It took an earlier repair, or a disk fault of any node.

**Cause.** A deletion was left out if the subscriber might have seen a later value of the deleter's, so that versions never fell. The test for
that was true after any repair or change of epoch. Floors hid deletions too, in the node and in both clients.

**Fix.** A deletion is about every origin's values, so no origin's versions can excuse it. The current tombstone is always given, and
then [the values that survive it](../subscriptions/deletion-then-token.md). Floors hide only values.

**Cost.** A deletion may follow a higher value of its own origin, which then comes again. The checker allowed that only for cursors, and now
allows it once for any subscriber, if the value follows. Two tests that demanded the omission now demand the deletion and then the value.

**Tests.** `a_deletion_is_given_after_a_disk_fault_and_below_a_floor` in `crates/core/tests/calls/subscribers.rs`, and
`a_deletion_is_handed_over_although_the_client_has_seen_a_later_value` for both clients.
