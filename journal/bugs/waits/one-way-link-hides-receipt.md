# A one-way link hid a teammate's acknowledgements

## Who found it
A model tester of values.

## How it showed
Without broadcast, a heard c and c did not hear a. c got a's record through b, but a's wait for c stayed open, and a went on owing
it.

## Cause
Hearsay about a node was neither passed on to a listener that heard it, nor taken by one. But a node tells summaries only to those
that it hears.

## Fix
Both now go by links that work both ways.

## Cost
A little more hearsay while a link works one way.

## Test
`a_receipt_comes_by_a_relay_if_the_direct_link_works_only_one_way` in `crates/core/tests/calls/waits.rs`.
