# A wiped node never stopped catching up while rewrites exceeded the link

## Who found it
A model tester of values.

## How it showed
After 100 s the node had a value of all 201 keys, and every read of the type still failed.

## Cause
Each void moved the goal to the writer's present end, which a node behind a backlog never reaches.

## Fix
[Matching](wiped-node-level-too-early.md) waits for fixed versions of keys, which any later version meets. Freezing the goal
in bytes would have been wrong: a later void may be a skipped key's successor.

A key may be rewritten so often that each version is cancelled before its turn comes. So a node that has gained nothing for 10 s
asks for copies, which pass the backlog. A first form started the walk anew with that request, and never ended: the copy was older
than the new goal.

## Cost
As for matching.

## Test
`an_emptied_disk_catches_up_while_values_are_rewritten_faster_than_the_radio` in `crates/core/tests/calls/level.rs`.
