# A write that could never be accepted pruned the history

## Who found it

A model tester of storage.

## How it showed

A 12 MiB write under a 16 MiB budget was refused, and within 500 ms the node pruned all 300 records that it held.

## Cause

Every refusal for want of room asked pruning to make that much, so that a retry would succeed. Nothing asked whether it could.

## Fix

A refusal asks for room only if its records are not too large to be shared, and would fit once all had gone that is neither owed nor a
`latest` value. Testing for too large a record first would not have covered `none` records or batches.

## Cost

None measured. The bound does not know the current values of `none` types, or cursors, so a write that only those keep out still prunes.

## Test

`a_write_that_pruning_could_not_make_room_for_prunes_nothing` in `crates/core/tests/calls/budget/pruning.rs`. The tests had used this bug
to make a node prune, and now use a write that is just too large.
