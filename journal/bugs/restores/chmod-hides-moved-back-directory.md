# `chmod` of a directory that was moved back hid the move

**Found by** a model tester of the operator's tools.

**How it showed.** A directory above the node's was moved back, and over a second later got `chmod`, or `chown` without `-R`. The node started as if nothing
had happened, and read a value that it had replaced.

**Cause.** Opening the log takes a directory for moved only if its parent was written to at its change time or later, and the command moves that time on.
The list of the clean stop did show the write to the parent, but that [only withheld its excuses](chown-hides-moved-back-directory.md).

**Fix.** The list also has the change times of the directories above. If one was handled since the stop, and its parent written to since the stop, the witness is voided.

**Cost.** The times cannot tell that from a harmless write to the parent and a later `chmod` or `rsync -a`, both while the node is stopped. That now counts as a restore.

**Left.** A directory whose node was killed has no such list, so the command still hides its move. `docs/disk-format.md` says so.

**Test.** `tests/bugs/fixed/chmod-hides-moved-back-directory.py`, also with `--chown`, and `a_mode_from_before_the_stop_and_a_write_to_the_parent_pass_for_no_move`.
