# Two copies of a node were both granted a task

Fixed for a directory that is handed out twice. A clone of one that has been in use is told by its [fingerprint](../../fingerprints.md) since 0.6.0.

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** A robot was granted a task and drove off. Another, started from a copy of the directory that `rille init` had made,
claimed the task and was told that it was its own, with the same fencing number.

**Cause.** A grant belongs to a name, and any boot with that name takes it over.

**Fix.** A first log knows that its node has no past. If the team tells it of another boot, it is a second copy, and its calls
about tasks wait until `rille resume --claims`. The manual has always left `log/` out when a disk is replaced, so no documented procedure meets this.
All its calls wait, not only those about tasks that are held: the original could otherwise take over the copy's after a restart.

**What is left.** Two histories: a robot is granted a task, and then (a) loses power, has a backup put back and starts, or (b) drives
out of range while a clone made from that backup starts. Every running node has the same disk and hears the same frames. In (a) the robot
must be told that the task is still its own. These were weighed and not built:

| option | why not |
| --- | --- |
| Have every restored or emptied node wait for the operator | Programs that ask `mine` after a documented restore would hang. And an image of a running node's card looks like a plain crash, so the clone that matters most would still pass. |
| A new fencing number for a claim from another disk | Both robots are still told "granted", and a repeated claim would no longer give the same number. |
| The machine's identity in the grant | A cloned card has the same `/etc/machine-id`, and a spare computer has other hardware. |

`tests/bugs/open/known-10-double-grant-to-clone.py` shows it. [Lost disks](known-10-double-grant-after-lost-disks.md) have their own entry.

**Cost.** Putting back a directory from before its node first met the team takes `rille restored` before the start, or `rille resume --claims` after
it. The simulator's operator gives that word after a `new-log` fault.

**Test.** `a_directory_that_is_handed_out_twice_gives_the_second_robot_no_task_without_the_operators_word`.
