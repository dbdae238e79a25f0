# One unread cursor stopped every type of the team

## Who found it

It was a documented limit (known 30). A model tester of storage showed it on real processes.

## How it showed

One node had a leftover cursor on tiles. Once those had filled it, a third node's findings were refused.

## Cause

The broken invariant: *what enters the last room leaves it once everybody has it.* The node took tiles in step and in transit, and its cursor kept them there.

## Fix

Pruning counts each type's unread bytes. A node with many takes no more of that type into either room, and answers a transit for it with one for another run.

The part of a record does not count. A first version searched back for its start at every tick, which made `full-budgets` over ten times
slower to play. Now only the record at the reader's place is looked at, and a whole one once.

## Cost

None. The cursor's own types still stop, since nothing that it has yet to read may be dropped. They also keep the room that they have at their origins.

## Test

`a_cursor_that_nobody_reads_stops_only_its_own_type` in `crates/core/tests/calls/budget/intake.rs`.

`pruning_does_not_keep_reading_a_record_that_a_cursor_stands_before` in `crates/core/tests/calls/budget/pruning.rs` counts the bytes that pruning reads: 17 MB in 20 s with the first version.
