# A restart pruned under an open subscription

## Who found it

A model tester of storage.

## How it showed

A subscriber had read everything, and spent 3 s on a record. Its node, a third full of values, restarted and received three more. The
subscription went on with a gap.

## Cause

Pruning began 500 ms after a boot. A client subscribes again only when it asks for its next record.

## Fix

The node notes in its table that it has subscriptions. The next boot then counts one absent reader (`store/absent.rs`). For up to 10 minutes
nothing is pruned while there is room. When room runs out, what was there before the restart goes first, and
[nothing for 10 s](restart-prunes-within-ten-seconds.md). A boot without the note waits 10 s, while there is room.

A fixed wait of 10 s, as the review proposed, would cover only handlers that are quicker than that.

## Cost

One table entry. After a restart, a node that writes quickly into its last room [may refuse writes](../values/spared-readers-refuse-small-writes.md) twice for half a second, and a full one for 10 s.
A client that stays away for longer still gets a gap: the node cannot tell it from one that has ended. A named cursor has no such limit.

## Tests

Those of restarts in `crates/core/tests/calls/budget/pruning.rs`.
