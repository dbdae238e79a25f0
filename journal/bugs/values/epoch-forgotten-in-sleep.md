# An epoch that was only heard of was forgotten in a sleep

## Who found it
A model tester of leads. A model reviewer named the teammates' tops, by reading.

## How it showed
An idle node heard of a new epoch and slept. Its later write then lost to an earlier one.

## Cause
The team's standing was saved with the next commit, and nothing asked for one. Likewise, the highest version heard from each
teammate was rebuilt from current values, so a deletion and a sleep lowered the answer to that teammate's hold.

## Fix
An epoch that has risen starts a commit at the next tick, within half a second. Teammates' tops are saved in the commit after
the one that brought them, with the table's entries for those values.

A standing may still be told on before it is durable. That harms nobody: it is true, and a neighbour tells it back to each new
boot.

The other state that the bulk protocol keeps only in memory was read through. [Skipped values](wiped-node-level-too-early.md),
[setbacks](../waits/receipts-ignored-after-relay-sleeps.md) and [what has been sent](../other/sleeps-keep-superseded-tiles.md) were faults.
A teammate's run's end is forgotten too, which can [orphan a delta](delta-on-deleted-base.md), and is harmless now. Views,
confirmations and searches are asked for again. [Acknowledgements](../waits/carrier-forgets-acknowledgement.md) were saved too late for a carrier.

## Cost
A commit for each new epoch. One small entry for each teammate, in commits that enter its values.

## Test
Both tests in `crates/core/tests/calls/sleeps.rs`.
