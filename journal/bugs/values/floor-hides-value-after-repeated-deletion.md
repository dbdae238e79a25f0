# A floor hid the value that had to follow a repeated deletion

## Who found it
Seed 24000957 of `--focus contacts`.

## How it showed
A subscriber had had a deletion and the value that undid it. Its node was restored to a backup from between the two, and gave the deletion again. The node restarted before
the value was back. The subscriber resumed with that value's version as its floor, and never got it, so a copy that applies events in order lacked the key for good.

The Rust and Python clients present their floors less one, and were not affected.

## Cause
Only the open subscription remembered that a deletion had made values at their floors due again.

## Fix
A subscription starts in that state for each key whose deletion its token has passed. The token still keeps a value from coming twice.

## Cost
One look in the table for each floor.

## Test
`a_value_at_its_floor_follows_a_repeated_deletion_if_the_subscriber_resumes_between_them` in `crates/core/tests/calls/deletion.rs`, and the case in `crates/sim/tests/regressions`.
