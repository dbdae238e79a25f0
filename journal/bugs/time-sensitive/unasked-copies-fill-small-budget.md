# Copies that nobody had asked for kept a node's own writes out

**Found by** a model tester. 5 MB of a teammate's alerts kept an image of 600 kB out of a budget of 8 MiB.

**Cause.** Living copies cannot be pruned, and [unasked ones](../../durable-records.md) stopped only just above the refusal of key writes.

**Fix.** An unasked copy can be a confirmed record's second disk only if it is of an own record, if a handover is open, or within one `expiry` of running time after the disk's last fault or its upgrade.
Any other stops where the living records take two thirds of what the largest key record leaves. With all of it, frames and the table left 697 kB of a budget of 4 MiB, and not 1 MiB.

**Not chosen.** That limit for all unasked copies would leave confirmed records on one disk after a refill. Dropping copies for a write would need to know which of them a confirmation or a handover has counted.

**What stays.** In a refill or a handover, copies go before large writes. A stream that is waited for needs room for all its living records, or P2 would not hold.

**Tests.** `optional_copies_leave_the_room_for_the_largest_write`, the one after it, and the script of this name.
