# An emptied node was level on a retired node's word

## Who found it
A model tester of upkeep.

## How it showed
An emptied node heard a retired one first. As soon as a sound teammate had ended its hold, it said "no value, in step" for 4 s, of a
key that was replicated.

## Cause
[The earlier fix](retired-node-in-waits-and-level.md) asked whether a node was retired as its answer came. An emptied node does not
know that yet.

## Fix
A node that knows itself retired answers as one that is behind. The asker also leaves out those that it knows to be retired when it
concludes.

A retired node that has not heard of it passes for a sound one beside an emptied node. Both have just what they would have had without
the retirement.

## Test
`a_retired_node_puts_no_emptied_node_in_step_that_has_yet_to_hear_of_the_retirement` in `crates/core/tests/calls/level.rs`.
