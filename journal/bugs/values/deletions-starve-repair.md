# Neighbours disagreed on a key for as long as other keys were being deleted

[One comparison](../../one-comparison.md) has replaced this fix.

## Who found it
A model tester of values.

## How it showed
A node had skipped a value whose successor was away, and its neighbour had that value. While one of them deleted five other keys a second, the
first read an older value for good, and said that it was in step. They agreed 2 s after the last deletion.

## Cause
[Repair](skipped-value-not-filled.md) compares digests only when the neighbour's last summary covers all of the stream and every tombstone of the
type. That saves air, but writes that come faster than summaries make it never so.

## Fix
A node that may lack the successor of a value that it has skipped insists on a search, once both have what either had eight idle beacons before.
The digests then differ by what is on its way too. So such a search copies only values that the peer had acknowledged when it began, and that are
still current some seconds after it has ended.

## Cost
One more byte in a digest. While a stream that never rests has skipped values, a node starts one search in eight idle beacons (4.5 s for eight nodes
at 1 Mbps). Streams and neighbours take turns, so with many of them repair is that much slower.

## Test
`a_node_gets_the_value_that_it_has_skipped_while_other_keys_are_being_deleted` in `crates/core/tests/calls/level.rs`, and
`tests/bugs/fixed/deletions-starve-repair.py`.
