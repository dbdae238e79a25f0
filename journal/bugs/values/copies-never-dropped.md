# A repair's copy stayed on its writer's disk for good

## Who found it
The test of [a slow neighbour](busy-value-never-arrives.md), which counts what is left on each disk.

## How it showed
A node that had both a value and its copy still held the copy long after the value was superseded.

## Cause
The table points to one of the two, and only that one was voided. Copies were rare while only disk faults made them.

## Fix
The second record gets an `S` entry with its key and version, and is voided within 30 s of being superseded.

## Cost
One table entry for each such copy. Copies that 0.4.0 has left stay.

## Test
`a_copy_goes_once_its_value_is_superseded` in `crates/core/tests/calls/level.rs`.
