# A read error at a start kept own values out of the table

## Who found it

A model tester who reviewed the [fix for read errors](read-errors-at-start-lose-log.md), twice (`read-error-at-start-drops-held-write` too).

## How it showed

After a second of read errors at a start, a node read a value that it had overwritten until it met a teammate. With a hold, the hold
ended without the write, which then lost.

## Cause

The broken invariant: *a hold begins with every own record in the table.* Only the log's own opening waited for reads. The node's first
reads then failed without damage, and the hold kept those records from being read again.

## Fix

Every read of a start waits as the log's do. If one that own `latest` values or, after damage, the pins need still fails, so does the start.
Own values that [wait for room](../values/many-keys-take-node-down.md) had the same gap: they now keep reads failing, and their hold from ending.

## Cost

A start can take 10 s longer for each segment that fails.

## Test

`a_start_waits_for_the_own_values_that_it_must_enter_or_fails` in `crates/core/tests/calls/damage/read_errors.rs`.
