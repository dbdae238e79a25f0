# Pruning subtracts below zero while reads fail (open)

**Found by** the swarm, in `--focus keys`. A debug build panics in `ends_sparing`.

**Cause, by reading.** A run's limit is asked for twice, and has fallen in between. The bytes to spare then exceed it. A release build wraps round, and prunes up to that limit: history that it should spare, and nothing that is owed.

**A cure** is `journal/patches/spared-history-underflow.patch`, of one line. With it `keys-222337` has no violation. It came too late for an independent test.
