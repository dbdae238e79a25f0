# A token at a late deletion lost the later value

**Found by** a model tester of clients.

**How it showed.** A mirror got a deletion that a later value had undone, dropped the key, and restarted from its token. The value never came again.

**Cause.** The values that were to follow the deletion were a list in the subscription's memory, and the deletion's own event had
already moved the token past them.

**Fix.** The invariant is that a token alone says what its subscriber is owed. Until the last of those values, an event's place is the
*start* of the deletion, with the next origin that is owed in the high bits of its sequence. Reading stays at the tombstone meanwhile, so
a resumed subscription takes the same path as an open one, and each value comes once. A value at its floor may follow a deletion.

Two designs were dropped on paper. A place one byte short of the deletion's end lies inside a record, which the reader would take for
damage, and it cannot say how many values have followed. A place before the deletion would never let `sub --count 1` move on.

**Cost.** None in format. Clients need no change. The place of such an event is no record's identity.

**Tests.** `each_value_that_survives_a_late_deletion_follows_it_once_wherever_the_subscriber_stops` and
`a_mirror_that_stops_after_each_event_ends_with_what_a_scan_has` in `crates/core/tests/calls/subscribers.rs`.
