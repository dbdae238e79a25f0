# A repeated addition counted teammates that had lost their disks, and a task was granted twice

**Found by** a model tester of fixes. 0.4.0 has it too. It is the rest of [repeated-addition-makes-second-first-log](repeated-addition-makes-second-first-log.md).

**How it showed.** Two founders and the newcomer of a team of six lost their disks. A repeated `rille team change --add` was heard by a majority, in which only those two had ever met the newcomer. It made a first log.

**Cause.** A listener without its disk cannot say whether the newcomer has run.

**Fix.** The listeners that have kept their disks must also meet every majority, unless all voters but the newcomers have heard the call.

**Cost.** After several lost disks the command waits for more teammates.

**Test.** `tests/bugs/fixed/repeated-addition-trusts-lost-disks.py`, also with `--two`.
