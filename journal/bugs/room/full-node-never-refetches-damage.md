# A full node never fetched its damaged bytes again

## Who found it

A model tester of storage.

## How it showed

While a teammate was away, a damaged value on a full node stayed unreadable, beside a neighbour that had it.

## Cause

A full node takes only a little more of a run than everybody has, and the absent teammate had none of it.

## Fix

Bytes that the node has entered before are always taken. They need no new room, since compaction frees what the damaged ones took.

## Cost

None.

## Test

`a_full_node_fetches_damaged_bytes_again_while_a_teammate_is_away` in `crates/core/tests/calls/budget/intake.rs`.
