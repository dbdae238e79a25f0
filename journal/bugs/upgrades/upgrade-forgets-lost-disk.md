# An upgrade made the claims forget a lost disk, and a task was granted twice

**Found by** a model tester of claims.

**How it showed.** With `disk_faults = 0`, a spare that still had 0.4.0 started once on its blank disk, heard nobody, and was upgraded. With a teammate that had missed a grant, it granted that task again.

**Cause.** The claims of 0.4.0 keep no note of a lost disk. Its store does, but the upgrade told the claims that the disk looked intact.

**Fix.** A log that is behind when it is upgraded counts as lost for the claims.

**What it cannot know.** A node of 0.4.0 that has caught up with one teammate leaves no mark, whether or not it has recovered. Such a fault counts against `disk_faults` like one that nobody has
noticed, as all faults did under 0.4.0. Taking every upgraded disk for lost would make each upgraded team wait for all its voters.

**Cost.** Such a node needs the replies that a lost disk needs.

**Test.** `a_disk_that_was_lost_just_before_the_upgrade_counts_as_lost_for_the_claims` in `crates/core/tests/calls/upgrades.rs`. The tester's script needs a build of 0.4.0.
