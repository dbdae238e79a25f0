# Pruning a left-out type lost records that had yet to arrive

**Found by** a model tester who reviewed [the fix that caused it](renamed-type-keeps-room.md). Reading the code gave the holes and the deltas.

**How it showed.** A rover was cut off halfway through a record, ran once without its type and filled its budget. With the type back it gave a gap
for that record, whose origin was told that it had arrived. Whole records in a hole went the same way, and so did a later delta on a pruned base.
In a team of two, a teammate's records of such a type were never pruned.

**Cause.** The broken invariant: *a node prunes only whole records of its own prefix, and no base before its window has passed.* Pruning took all up to the
last byte that was held. It also read a missing entry of acknowledgements as 0, where an origin has its own records until it says otherwise.

**Fix.** The run is read from the table as a start reads it, and its records are walked up to the first that is not whole or that a delta may need.

**Cost.** What lies behind a hole or behind the rest of a lost record stays until the type is back, as does the last window of a coded stream. A refusal for room names the type.

**Tests.** `pruning_spares_a_record_that_is_arriving_and_those_in_a_hole`, `pruning_spares_the_base_of_a_delta_that_is_still_to_come` and
`a_teammates_records_are_pruned_in_a_team_of_two` in `crates/core/tests/calls/left_out.rs`. The tester's script must cut a link within 0.7 s, so it was not taken in.
