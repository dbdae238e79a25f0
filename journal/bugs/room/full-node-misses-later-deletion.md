# A full node did not take a deletion that had missed a fault

**Found by** reading.

**How it showed.** A teammate that had not heard of a disk fault deleted a key. A full node went on reading the earlier value without the [conflict](../../conflicts.md) that other nodes gave.

**Cause.** A full node takes only the deletions that bear on its own entries, and counted only those with a higher version.

**Fix.** One with a later time counts too, unless it is of the entry's own origin. A copy is made only of a deletion that the table lacks.

**Test.** `a_full_node_reports_a_later_deletion_that_has_missed_a_fault`.
