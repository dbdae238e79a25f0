# A node stopped catching up before it had its neighbour's values

[One comparison](../../one-comparison.md) has replaced this fix.

## Who found it
A model tester of values, and one of histories (`in-step-with-overwritten-value`).

## How it showed
A wiped or restored node skipped a value in a short contact. Beside a teammate that had it, it then gave no value or an old one,
as in step.

## Cause
Being level was judged by bytes, with a note of how far the successors of skipped values might lie. A sleep forgot that note, and
it knew nothing of successors in other streams, such as a third node's tombstone.

## Fix
The note is saved with the void, and a void says whether its successors may lie in other runs: after a deletion, a loss or a fork.
If they may, or have not come 4 s after the neighbour's answer, the node *matches* its values against that neighbour's. It walks a
tree of digests over all keys and origins, and waits until it has each version that it found lacking, or what supersedes it. That
rests on the table alone.

A first form had no note, and matched at every boot of a node that had any void. It was simpler, and as right. But it had healthy
teams read their tables and exchange digests after every sleep.

## Cost
Three more items and a flag on the wire, and a table entry for each run in which values were skipped. A node that has once skipped a
value whose successor may lie elsewhere matches that type at every boot. That takes a round trip, and more for each key that differs.
Both nodes read the type's table once for it, and a node that lacks values reads it once a second. What a node skipped under 0.4.0
has no note.

## Test
`a_sleep_does_not_put_a_node_in_step_that_has_skipped_a_value` and
`a_node_that_has_skipped_a_value_for_a_deletion_is_not_in_step_with_one_that_has_it` in `crates/core/tests/calls/level.rs`.
