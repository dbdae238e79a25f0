# A wait said `expired` when its value's successor came back as a copy

## Who found it
A model tester, by reading.

## How it showed
A restored node had skipped its own later value, and got it by repair. The wait for the value before then ended `expired`, though the
whole team had the later one.

## Cause
A copy lies in a proxy run, which follows nothing. So it passed for a value from another past of the node, which had overtaken the write.

## Fix
A write counts as overtaken only if its stream has another past: records that neither precede it nor follow it.

## Test
`a_wait_is_not_called_overtaken_when_its_successor_returns_as_a_copy` in `crates/core/tests/calls/waits.rs`.
