# A restart just after deleting a prefix freed no room

## Who found it
A model tester of the store.

## How it showed
While a teammate was away, a node stopped just after `delete_prefix`. On the third day it had no key, took 25 MB, and refused the day's map.

## Cause
The next boot ended the sweep, and kept each value for every keeper because its successor was of an earlier boot.

## Fix
The successor's boot does not matter. See [the design](../../superseded.md).

## Cost
None.

## Test
`deleted_prefixes_go_while_a_teammate_is_away_also_two_in_a_row_or_before_a_restart` in `crates/core/tests/calls/superseded.rs`, and `tests/bugs/fixed/absent-teammate-keeps-old-values.py --prefixes --restart`.
