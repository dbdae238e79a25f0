# A repair's copy gave a resumed subscriber an old deletion again

## Who found it
The [swarm](../../swarm.md), with `--focus contacts`: seeds 155, 1009, 1270 and 1821.

## How it showed
With no disk fault, a subscriber that had resumed from its token got a deletion for the second time, after the value that had undone it.
That value then followed again, so mirrors ended right.

## Cause
A copy of a current record was shown whenever the token had passed the original, in case it had done so on a disk where that was void.
Since [tokens name their disk](../restores/cursor-misses-value-after-restore.md), such a token starts its `latest` streams afresh. The rule was
left only with its repeats, of values too, and [deletions are no longer left out](deletion-left-out-after-repair.md).

## Fix
The rule is gone. A copy is shown only where the node lacks the original.

## Test
`crates/sim/tests/regressions/contacts-155.toml`.
