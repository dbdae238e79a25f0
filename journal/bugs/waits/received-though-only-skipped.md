# `wait_received` said True for a node that had skipped the value

## Who found it
A model tester of histories, and one of values.

## How it showed
A relay told the lander to skip a value that a third node had deleted, and left before the deletion had crossed. The writer, which
knew of no deletion, was told that the lander had its value. The lander read the one before.

## Cause
`judge_value` trusted an acknowledgement of a value that was still current at its origin. A void's successor can be a tombstone
in another stream.

## Fix and cost
As in [the dropped base](../values/delta-on-deleted-base.md). A value that gives way to another node's tombstone is marked as skipped,
and so is a superseded tombstone, which a wait may have moved to. Probes are [carried](wait-received-never-ends-over-carriers.md), so the named node
need not be in range.

## Test
`a_node_that_has_skipped_a_value_for_a_third_nodes_deletion_has_not_received_it` in `crates/core/tests/calls/waits.rs`.
