# An export put the time-sensitive records of a teammate's new disk before its older ones

**Found by** a model tester of clients. It came with [the order by versions](export-reorders-after-pruning.md).

**How it showed.** Four replicated warnings were exported as `2 3 0 1`. Their writer had a blank disk and a slow clock, and the exporting node had restarted.

**Cause.** Versions order a node's boots only while it keeps its disk.

**Fix.** A boot's records go by number, and the boots by the order in which the log first met them, which its table keeps through pruning. A boot can be met late, as a survivor that a
later record brings along. It is then saved in one commit with a higher version, and goes by its versions.

Marking survivors in the log would be exact, but would change the format and do nothing for the logs that exist.

**Cost.** Compaction gives small neighbours one time, so a boot of a new disk can pass for such a survivor if a boot with higher versions follows it closely. The order across a disk fault is not promised.

**Tests.** In `crates/core/tests/calls/pace.rs`: `a_teammate_exports_the_records_of_a_new_disk_once_and_last_though_their_versions_were_lower`, and for the survivor
`a_teammate_exports_an_earlier_boot_first_though_it_has_logged_that_last`.
