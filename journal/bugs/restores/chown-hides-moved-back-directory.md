# `chown -R` hid that a directory above was moved back

**Found by** a model tester who reviewed [the fix for `chown`](known-20-chown-beats-later-write.md), which caused it.

**How it showed.** A directory above the node's was moved back, and given to its user two seconds later. Reads went back, and the next write lost.

**Cause.** The list of the clean stop ended one level above the node's directory, so it was still true, and the new change times were overlooked.
The `chown` had also moved the renamed directory's change time away from its parent's modification time.

**Fix.** The list has the modification times of all directories above. It excuses nothing if one of them has been handled and its parent written to.

**Cost.** A `chown -R` of a directory above counts as a restore if something has also written to its parent since the stop.

**Test.** `new_modes_hide_no_move_of_a_directory_above`.
