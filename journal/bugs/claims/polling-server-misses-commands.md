# A server that polls fell behind

**Found by** a model tester. The fix for `timed-out-server-keeps-next-command` caused it, and no release has it.

**How it showed.** A C program that asked ten times a second got 50 of 100 commands at 4.5 a second.

**Cause.** Each command took a look and a take, and each of those a round of the program's loop.

**Fix.** A take says whether another command is there, and the look is then left out.

**Test.** `polling-server-misses-commands`.
