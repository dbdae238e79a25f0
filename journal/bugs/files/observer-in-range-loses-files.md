# An observer in range lost files

**Found by** tracing a record check's files that were shown as lost to an observer or a new disk.

**Cause.** A chunk that passed its manifest was dropped. A voter or member asks again, but the origin does not wait for an observer. At 30% loss, 4 of 60 files were lost.

**Fix.** Up to 8 MiB of such chunks wait in memory for a minute. Holding the subscription up instead would let one forgotten file's chunks stop all others.

**The new disk** is told the truth. Its files had been whole on the lost disk, and their chunks were pruned. It lists one as `lost` if a marker or a part is unpruned, and otherwise as `delivered`.

**Test.** `observer-in-range-loses-files`.
