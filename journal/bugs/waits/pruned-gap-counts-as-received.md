# `wait_received` said True for a gap that had been pruned

## Who found it
The swarm, with `--focus roles --seed 100633`.

## How it showed
An observer showed a record as a gap. The writer was told that it had the record.

## Cause
A node that skips part of a run can hold bytes that it cannot read: the rest of a cut record, or a delta on a skipped base.
A probe found that out by reading them. Once they were pruned, they looked like any record that had been read.

## Fix and cost
Pruning voids such bytes first, as it did with the rest of a lost record. That takes one look-up for each pruned delta.

## Test
`an_observer_has_not_received_deltas_on_a_skipped_base_even_once_they_are_pruned` in `crates/core/tests/calls/roles.rs`.
