# Read errors at a start cut off a sound log

## Who found it

A model tester of the host (`host/read-errors-at-start-lose-log`), after a model's review had predicted it.

## How it showed

Reads of the segments failed for two seconds of a start. The node came up with 3 of its 300 saved records, for good.

## Cause

The broken invariant: *a read error alone discards nothing.* Every failed read became zeros. In the tail, zeros look like a torn
write, which opening cuts off. Elsewhere they look like damage, which is discarded and compacted away.

## Fix

All reads of segments and checkpoints go through `BadBlocks`. A block that fails is tried every 500 ms. It is given up after 20 tries
if at most 16 blocks and half of the file fail, and after 600 if more do while the tail can be read. Opening makes the tries itself,
and fails without a change where many blocks fail. A block of the tail that is given up is damage, never a torn write.

The review's rule, "it fails twice while another read succeeds", was not built: the script's first block reads well throughout.

A failed read now lasts, so its callers were gone through:

- The node comes back to every run whose read has failed, at its next tick. Before, a failed open inside `Store::apply` left `get` stale.
- `get` and `scan` say "catching up" meanwhile. A `none` value that could not be read used to count as absent.
- Compaction and the sender pass over what fails until the next try, so they neither spin nor hold up other runs.

## Cost

A block that is really lost holds up its readers for 10 s, and a large lost area for 5 minutes. A node does not start while much of its
tail is unreadable. A fault that passes only after those times still costs the blocks that it covered: until then it is the same
history as a lasting one.

## Tests

`crates/log/tests/log/read_errors.rs` and `crates/core/tests/calls/damage/read_errors.rs`, on read errors that `SimDisk` now has.
