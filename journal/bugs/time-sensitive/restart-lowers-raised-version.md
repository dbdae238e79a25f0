# After a restart, a busy writer's last values were below their receipts (partly open)

**Found by** a model tester who reviewed the fix that keeps raised versions.

**How it showed.** A new disk with a slow fsync met a teammate while four threads wrote. After a restart, its writer's `get` gave no value, and waits said `expired`.

**Cause.** Each raise goes above the writes that are on their way to the disk, so those are raised in turn, for as long as writes overlap commits. A receipt has the raised version before the disk does, and the commit for that came up to 5 s later.

**Fix.** A raise asks for a commit. `a_raised_version_is_saved_at_once` fails without that.

**What is left.** A node that is killed or stopped before that commit ends still has the lower version. The answer would have to wait for a second commit, which was not tried.
`a_crash_in_the_commit_after_a_raise_still_lowers_a_version` is expected to fail.
