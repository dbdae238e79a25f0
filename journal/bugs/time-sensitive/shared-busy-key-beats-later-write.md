# Nodes that shared a busy key drove it ahead of the clock without bound

[finer-versions.md](../../finer-versions.md) has replaced the pacing.

Narrowed. What is left is open.

## Who found it
A model tester of records.

## How it showed
Three nodes each wrote one key 900 times a second for 12 s, and awaited every answer. The key was then 10 s ahead, and a fourth node's write of 3 s later lost everywhere.

## Cause
[Pacing](busy-key-beats-later-write.md) waits only for the lead that a node's own writes have made. Each write starts above the teammates' versions, so their leads stack.

## Fix
A write that is ahead counts one millisecond for each node that has a value of its key, and never more than its real lead. Together the writers are then no faster than the clock.
In a core test of 20 s, three writers with batches of 900 or of 50 left no lead. Batches of 2,000, 300 and 1 left 300 ms.

## What stays
- A write on top of a teammate's burst that has yet to be answered is itself answered early, with the burst's lead. A version does not say whether its lead comes from a burst, a wrong clock or a wrong `after`. Waiting for the whole lead
  would hold up every write of a shared key by the team's clock error.
- Time-sensitive keys still stack: 40 s after 20 s, with batches of 900. They are paced by the type, and their clock is often ahead of the wall clock for other reasons. So the same rule would slow robots that merely use the
  same key names, and get their writes refused. It was not built.

## Cost
While a key is ahead of its node's clock for any reason, that node answers 1,000 writes a second of it divided by the nodes that have written it.

## Test
`nodes_that_share_a_busy_key_do_not_drive_it_ever_further_ahead` in `crates/core/tests/calls/pace.rs`. The two tests after it are expected failures.
