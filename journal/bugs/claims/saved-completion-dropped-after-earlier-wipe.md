# A saved completion was dropped for a disk fault from before the claim

**Found by** a model tester. A node recovered from a lost disk, was granted a task, and completed it out of range. After a sleep it met the one teammate that knew a boot of the lost disk, and the task stayed held.

**Cause.** Any boot that was news dropped the inherited endings, since boots have no order.

**Fix.** Only a missed *confirmer* does, and the log names each ending that it drops. [The design](../../claims-on-full-and-old-disks.md).

**Cost.** One item on the wire and two saved keys. A boot that confirms an earlier grant costs 6 bytes in each snapshot, and a call made before it has recovered takes one more round trip.

**Tests.** `saved-completion-dropped-after-earlier-wipe`, `revision-drops-saved-completion`, and `earlier_fault` in the search of endings, which finds the old rule as a planted mistake.
