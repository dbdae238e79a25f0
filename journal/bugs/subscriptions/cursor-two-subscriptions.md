# Acknowledgements moved a cursor back

**Found by** a model tester of clients.

**How it showed.** Two subscriptions to different types shared a cursor. One acknowledgement of a tile brought 50 acknowledged findings again.
An acknowledgement that a client repeated after a later one did the same.

**Cause.** A subscription's token had the marks of all the cursor's types, which went stale in it, and an acknowledgement replaced the marks
of each stream that it named.

**Fix.** A token from a cursor has only the subscribed types. An acknowledgement keeps each stored mark that is known to lie further on.

**Cost.** A cursor can no longer be wound back by acknowledging an old token: delete it first. The first rule left
[further ways back](cursor-goes-back-after-teammates-wipe.md).

**Tests.** `two_subscriptions_of_one_cursor_do_not_undo_each_others_acknowledgements` and `a_late_acknowledgement_does_not_move_a_cursor_back`
in `crates/core/tests/calls/subscribers.rs`.
