# A log that was behind changed files' states

**Found by** a model tester, on 0.6.0.

**How it showed.** After a restore, a cancelled file came back and delivered ones were lost. After a wipe, a removed file came again; the seeded test of the states found that too.

**Cause.** The thread derived notes from a log that had not caught up. Those were then written above the newer ones.

**Fix.** It reads a file's notes before it derives one, and a node that is behind refuses that read.

**Test.** `restored-log-revives-cancelled-file`, `test_file_states.py`.
