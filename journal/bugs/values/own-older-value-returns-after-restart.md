# After a new disk and a restart, a node's read went back to its value from before the fault

**Found by** a model tester of fixes.

**How it showed.** A node wrote "go", got a new disk with low versions, wrote "stop" alone, and its process restarted. Once it met a teammate, both read "go".

**Cause.** Only this boot's records were [raised above the past](../time-sensitive/restamping-drops-survivors.md). Since a node [takes its own values back](../waits/new-disk-lacks-own-living-values.md), the old one then replaced the survivor on the origin too.

**Fix.** Survivors are raised too. Whatever the disk knows, a value that comes back raises the node's own value of that key if their ages show that it is the older.
After a power cut there is only a floor. A value that comes back above a floor of the node's own is then not shown, unless this boot has found a fault and the floor may be a backup's.

**Cost.** In that last case the node has no value of the key, with `in_step` false, until it is written again or the old value expires. That also holds after a restore that the node does not notice at its start.

**Tests.** `a_value_that_has_survived_beats_the_past_of_its_key` and `the_past_does_not_come_back_in_place_of_a_value_that_a_power_cut_has_taken` in `crates/core/tests/calls/urgent/air/low_versions.rs`.
