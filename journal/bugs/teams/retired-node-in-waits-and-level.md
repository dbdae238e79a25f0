# A retired node kept a wait open, and could put a node in step

## Who found it
A model tester that checked records of requests, by reading.

## How it showed
In a scripted team, `wait_received` for a retired node stayed open while no teammate was in range. A node beside a retired one
said `in_step`.

## Cause
A wait was judged only once some teammate had acknowledged its place. Any neighbour that was not catching up counted as a measure
for being level, though a retired one is owed nothing.

## Fix
Each tick ends the waits that name a retired node. A retired node's answer counts like that of a node that is behind.

## Cost
None.

## Test
`a_wait_for_a_retired_node_ends_though_nobody_is_in_range` in `crates/core/tests/calls/waits.rs`, and
`a_retired_node_puts_nobody_in_step` in `level.rs`.
