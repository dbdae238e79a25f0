# A type that one robot had kept full nodes from draining

## Who found it

A model tester of the operator's tools.

## How it showed

Two full nodes met, and one had a new type. They never drained the types that both had.

## Cause

The broken invariant: *a transit can end.* One was proposed for the new type while its node was alone. The other could never sign it, and no
further one is proposed until the last is over.

## Fix

A node that finds a teammate to lack the transit's type starts the next round with another run. So does one that is asked to sign such a transit.

Demanding that a proposer has met everybody was not built: it would stop chains.

## Cost

None.

## Test

`a_type_that_only_one_node_has_does_not_keep_the_others_from_draining` in `crates/core/tests/calls/budget/intake.rs`.
