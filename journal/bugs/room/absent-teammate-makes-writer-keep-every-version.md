# While a teammate was away, a writer kept every version

## Who found it
A model tester of limits.

## How it showed
One of three nodes was off. A writer rewrote 6.4 MB of tiles, held 95 MB after 14 rounds, and refused the next.

## Cause
A receiver that got over 4,096 values or 4 MiB in one commit entered the rest a moment later, and saved that as a skip. The writer then kept the old versions until every keeper had them. It did so too with only a relay in range.

## Fix
An old version goes once any teammate is past its successor. A delay is not saved as a skip. See [the design](../../superseded.md).

## Cost
A node that returns may skip more versions.

## Test
`values_that_are_rewritten_in_bursts_go_while_a_teammate_is_away` and its neighbours in `crates/core/tests/calls/superseded.rs`, and `tests/bugs/fixed/absent-teammate-keeps-old-values.py`.
