# Without broadcast, bulk for a node that had left starved the neighbours

## Who found it
The [swarm](../../swarm.md), with `--focus contacts`: seeds 35, 41, 602, 811 and 1361.

## How it showed
Three nodes stayed together for two minutes on an idle, lossless radio, and still differed in their values. The one sender used 2% of
the air, at 250 kbps.

## Cause
The broken invariant: *a node bids only for bulk that it can send.* Each outlet notes its backlog when it is granted a frame. One whose
teammate has left is granted none, so its last backlog stayed in the node's bid for the whole absence. Two such nodes held 96% of the
air, and sent nothing. With broadcast there is one outlet, which is renewed as soon as anybody is in range.

## Fix
An outlet without a neighbour has no backlog.

## Test
`crates/sim/tests/regressions/contacts-41.toml`.
