# A subscriber got a deleted value after its deletion, and kept it

**Found by** a model tester of applications.

**How it showed.** A token passed a deletion. Its node lost its disk and was refilled by a sleeper, or the token was taken to that sleeper. The
deleted value came, and the deletion never came again.

**Cause.** A deleted value is passed over without an event, so the token was past the deletion and not past the value. A deletion's floor
barred only its own origin's values.

**Fix.** Places in `latest` streams count only on the node and in the [incarnation](../restores/cursor-misses-value-after-restore.md) that gave them out,
so the deletion comes again. Both clients keep the highest deletion of each key with their floors, and hand over no value below it.

**Cost.** A token that is taken to another node brings every current value once more. Saved floors have one more list, which older clients ignore.

**Tests.** `a_deletion_comes_again_if_a_disk_that_lacked_it_has_given_what_it_deleted` in `crates/core/tests/calls/subscribers.rs`, and
`no_origins_value_is_handed_over_below_a_deletion_that_the_client_has_seen` for both clients.
