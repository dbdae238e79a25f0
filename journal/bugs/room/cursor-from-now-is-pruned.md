# A cursor made at the present did not stop pruning

**Found by** a model tester of clients.

**How it showed.** A cursor was made by acknowledging the token of a subscription from now, before the type had a record. 107 of 120 findings became a gap.

**Cause.** Such a cursor learned its types from the token's marks, and a type without a record that was read had none.

**Fix.** A token names all its subscription's types, by [stamps](../restores/cursor-misses-value-after-restore.md).

**Cost.** One mark for each type in a token.

**Tests.** `a_cursor_holds_back_pruning_of_a_type_that_it_has_read_nothing_of` in `crates/core/tests/calls/subscribers.rs`.
