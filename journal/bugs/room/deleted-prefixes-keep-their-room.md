# Two deleted prefixes in a row freed no room

## Who found it
A model tester of the store.

## How it showed
While a teammate was away, a node deleted two prefixes each day. On the third it had no key left, and refused writes.

## Cause
The neighbour put the second deletion off until the first sweep had ended, and saved that as a skip. The deleter then waited for every keeper. Likewise, coded values of an absent origin were kept for its deltas.

## Fix
Deleted values go once any teammate is past the deletion. None is kept for deltas. See [the design](../../superseded.md).

## Cost
A whole copy, where a delta crosses a teammate's deletion.

## Test
`deleted_prefixes_go_while_a_teammate_is_away_also_two_in_a_row_or_before_a_restart` in `crates/core/tests/calls/superseded.rs`, and `tests/bugs/fixed/absent-teammate-keeps-old-values.py --prefixes`.
