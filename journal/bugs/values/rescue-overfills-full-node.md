# The first rescue from a deleted prefix had three faults

None was released.

## Who found it
A model tester of [that change](../../slow-clocks.md).

## How it showed
A full rover ran out of disk and stayed down. A node that got a copy before the deletion showed it in place of its own reply. Writes were still lost beside a slow carrier, or after a step back.

## Cause
Copies were written with no look at the room. A copy was an ordinary value to a node without the deletion. Only the deleter's last echo counted.

## Fix
The sweep waits for room, a barrier precedes the copies, and lags never fall and are told for one hop. Open: a full node refuses mission-critical writes for a moment.

## Test
`tests/bugs/fixed/rescue-overfills-full-node.py`, and `crates/core/tests/calls/slow_clocks.rs`.
