# A key that was rewritten fast beat another node's later write

[finer-versions.md](../../finer-versions.md) has replaced the pacing.

## Who found it
A model tester, whose script was lost. The case was rebuilt from its name.

## How it showed
With right clocks and no fault, a wrote a key 6,000 times in three batches. b, out of range, wrote it half a second after the last
receipt. a's value won everywhere, with a version 5.4 s ahead of b's.

## Cause
The broken invariant: *when a write is answered, its version is not ahead of a right clock.* Versions count milliseconds, and each write
of a key takes the next, so more than 1,000 writes a second run ahead without bound.

## Fix
The write is saved and sent at once, and its call is answered when the clock has reached its version (`node/pace.rs`). Only the lead that
the node's own writes have made counts, on the monotonic clock. A lead of over 20 ms is saved, so a restart does not lose it.

What was weighed:
- Finer versions would not compare with those on released disks and in stored floors.
- Storing only a batch's last write of a key gives several records one identity, and does nothing for many small calls.
- Waiting before the write is stored would hold up the type's other keys, which are decided in order.

## Cost
One `latest` key takes 1,000 answered writes a second. A batch of 32,768 writes of one key is answered after 33 s. A node that
stops meanwhile leaves that call's outcome unknown.

Time-sensitive keys are paced likewise, but [by the type](burst-of-poses-beats-later-write.md).

## Test
`crates/core/tests/calls/pace.rs`, and `tests/bugs/fixed/busy-key-beats-later-write.py`.
