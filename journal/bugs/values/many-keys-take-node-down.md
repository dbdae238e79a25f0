# One accepted batch of many keys took a node down

## Who found it

A model tester of storage.

## How it showed

A batch of 32,000 keys was saved on a 20 MiB disk. The next commit found no room, and so did every start. Under a budget the log passed it,
and poses were refused for good.

## Cause

The broken invariant: *admission pays for all that a write will cost.* It counted the records. Each key then takes a table entry, which is
written to the tail, two checkpoints and their two successors.

## Fix

A write is charged five entries for each of its keys, until they are in the table. The log counts staged entries with their copies.

Teammates' keys pass no admission, and neither did those that 0.4.0 has saved. So entering a run stops at a new key while the room is down
to half of the least reserve, and goes on when there is more. Reads meanwhile are not in step, or fail if the values are the node's own.

## Cost

A batch of many small values needs up to several times its size in room, also if its keys are there already. A deletion that lies behind
a waiting key waits too.

## Tests

`crates/core/tests/calls/budget/keys.rs`.
