# A burst of claims filled a disk of 6 MiB

**Found by** a model that tried smaller disks after [the fix for 12 MiB](saved-completions-keep-node-down.md). The script failed in 4 runs of 4, and in 2 of 4 on 0.8.0. Disks of 8, 12 and 24 MiB held at their limits of names, and so did this one with a budget.

**Cause.** Without a budget the reserve and the tail's room take 6 MiB, so no segment is sealed until the tail has used its room. The reserve's file then becomes the next tail. That never gave room back for a checkpoint.

**Fix.** That of [renewals on a full disk](../../rounds-wait-for-room.md).

**Test.** `claims-fill-tiny-disk`.
