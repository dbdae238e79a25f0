# A burst of claims fills a disk of 6 MiB (open)

**Found by** a model that tried smaller disks after [the fix for 12 MiB](saved-completions-keep-node-down.md). The script failed in 4 runs of 4, and in 2 of 4 on 0.8.0. Disks of 8, 12 and 24 MiB held at their limits of names, and so did this one with a budget.

**Cause.** Without a budget the reserve and the tail's room take 6 MiB, so no segment is sealed until the tail has used its room. The reserve's file then becomes the next tail. Why nothing is freed after that is not traced.

**To try.** Size both by the disk, as a budget does, while the log has never had more room.

**Test.** `claims-fill-tiny-disk` is expected to fail.
