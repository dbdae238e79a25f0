# `wait_received` said True for a skipped record of an earlier run

## Who found it
A model, reading for every way that an acknowledgement can travel, after [a false alarm](../teams/received-by-newcomer-as-gap.md#a-false-alarm). It has been shown only in a core test.

## How it showed
The origin's stream had two runs, after damage. A newcomer skipped a pruned record of the first, restarted, and met the origin on a lossy link. The origin's wait for that record ended True.

## Cause
A run's mark of what was skipped goes ahead of all that is said of that run. But a rooted summary also acknowledges the runs before its own, and a new boot says nothing else of those.
Without loss the mark mostly came in time by luck, ahead of a passed-on acknowledgement.

## Fix
Whoever raises a node's acknowledgement on its word about a later run marks those bytes as possibly skipped (`doubt_implied`). The mark then goes ahead of that acknowledgement as any other does, and the origin asks.

Asking about every record of an earlier boot would have cost a second ferry trip after any restart. Doubting only where the origin has a later run misses a fork that only the relay knows.

## Cost
In a stream that has had a disk fault, a wait for a record from before it may take one more round trip.

## Test
`a_skipped_record_is_not_received_although_a_later_run_vouches_for_its_place` in `crates/core/tests/calls/waits.rs`.

The shared mark has been replaced by [the pair](../../acknowledgements.md).
