# Connected nodes disagreed on a key while a third was away

[One comparison](../../one-comparison.md) has replaced this fix.

## Who found it
A model tester of values (also `known-17-nodes-disagree`, which is known 17a), and one of leads (`crash-in-repair-blocks-repair`).

## How it showed
A node was told to skip a value, and lost the link before the successor came. Beside a teammate that had the skipped value it went
on reading an older one, and after a sleep it said `in_step`.

## Cause
Repair compared a stream only if it was whole here, and that took the absent node. A crash that leaves a hole in a run of copies
shut repair out in the same way.

## Fix
Repair also compares a stream whose holes have stood still for 4 s, with the neighbours that have as much of it.
[Matching](wiped-node-level-too-early.md) mends `in_step`.

Runs of copies are still offered before they are durable. The hole that a crash then leaves holds up nothing any more, since
values are compared without regard to it.

## Cost
A value may cross once more, as a copy, although its successor comes later.

## Test
`a_node_gets_the_value_that_it_has_skipped_while_its_successor_is_away` in `crates/core/tests/calls/level.rs`.
