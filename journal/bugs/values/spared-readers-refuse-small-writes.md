# A node refused small writes with most of its budget prunable

## Who found it

The swarm (`--focus room`, seeds 33, 66, 131 and 152), and a model tester (`restart-refuses-writes-beside-subscriber`). The [wait for subscribers after a restart](../room/restart-prunes-under-open-subscription.md) had caused it.

## How it showed

Two minutes after the last restart, with nothing owed, a write of 100 bytes was refused.

## Cause

Readers that lag or may come back were spared until the room had run out, so a refusal always came before the pruning.

## Fix

They are spared until a sixteenth of the budget is left above that, and at most 64 MiB. A first margin of 48 KiB in 4 MiB covered only slow writers.

## Cost

Such a reader is overtaken that much sooner. Writes that take more than that within a second were still refused for a moment, and now [wait](../time-sensitive/burst-refused-after-restart.md).

## Test

`waiting_for_a_subscription_to_come_back_refuses_no_small_write` in `crates/core/tests/calls/budget/pruning.rs`.
