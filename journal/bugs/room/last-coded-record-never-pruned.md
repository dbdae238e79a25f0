# Each stream's last coded record was never pruned

## Who found it
A model tester of storage.

## How it showed
Four nodes with budgets of 8 MiB each saved two coded maps of 1.5 MB. Together they never drained, and refused writes of 6 bytes
for good.

## Cause
Every coded `all` record is marked as a possible base, and stayed until the window behind it had been written and acknowledged.
Only a write could fill that window, and writes were refused.

## Fix
No writer builds on a record that is longer than the rest of its window, so pruning does not wait for such a one. What a stream
can pin is then less than a window. The test is made when pruning and not when writing, so disks that are jammed already heal.

## Cost
None.

## Test
`a_streams_last_record_is_pruned_if_it_is_too_large_to_be_a_base` in `crates/core/tests/calls/deltas.rs`.
