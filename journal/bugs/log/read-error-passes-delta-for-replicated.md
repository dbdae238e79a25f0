# A read error let a delta without its base pass for replicated

## Who found it

A model that went through the callers of reads.

## How it showed

A teammate had dropped a base, and its reads were failing when the delta came. The wait said "replicated", and one disk held the tile.

## Cause

Bytes that a node acknowledges before it has entered them are [marked as skipped](../values/delta-on-deleted-base.md). A failed read counted as having entered all there was.

## Fix

They are marked then too, so a wait asks the node.

## Cost

Waits for a value do not count a teammate while it cannot read it.

## Test

`a_delta_that_a_teammate_fails_to_read_is_not_replicated_before_it_has_found_the_base` in `crates/core/tests/calls/waits.rs`.
