# A revoked or retired holder believes that it holds the task

Open. It has no fix that leaves `revoke` and `retire` their use.

**Found by** the project's own records.

**How it shows.** An operator takes a task from a robot that is out of range. Another is granted it, and the first still lists it as its own.

**Why it stays.** Two histories: a holder drives out of range, and its task is (a) left alone or (b) revoked. It hears the same in both,
which is nothing, and in (a) it must go on working: the mesh is down most of the time, and no timeout takes a task away. The others cannot tell
a holder that is dead from one that is working, so waiting for its acknowledgement would leave a dead robot's task taken for good.

Leases were weighed and not built. A holder would have to stop after some minutes alone, which is the usual state of a rover, and a
program that has been told "granted" has no call by which it would learn that.

**What narrows it.** Only an operator causes it, and both commands say so. No call of the old holder is answered wrongly, since each
rests on a majority. The next grant has a higher fencing number. `rille retire` refuses a node that is still heard.

**Test.** `tests/bugs/assumed/known-11-revoked-holder-believes.py`.

It is now [an assumption](../../impossible.md), and no open bug.
