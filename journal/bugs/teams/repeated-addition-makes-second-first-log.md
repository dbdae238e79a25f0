# A repeated addition hid a newcomer's lost disk, and a task was granted twice

**Found by** a model tester of fixes. The first fix of [newcomer-in-pair-cannot-replace-disk](newcomer-in-pair-cannot-replace-disk.md) caused it.

**How it showed.** A founder and the newcomer of a team of four lost their disks. On that founder, `rille team change --add` was done with one teammate, which had never met the
newcomer. It made a first log, which counted as a teammate that has lost nothing.

**Cause.** Two voters meet every majority of four only if both remember it.

**Fix.** A repeated addition needs a majority again. Only a node of a pair that has kept its disk answers alone.

**Test.** `tests/bugs/fixed/repeated-addition-makes-second-first-log.py`.
