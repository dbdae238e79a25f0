# `timeout 10 rille sub --cursor NAME` repeated records beside a healthy node

**Found by** a model tester of clients and connectors.

**How it showed.** Of 50 runs under GNU `timeout`, 38 said that the cursor may not have passed all that was printed, and 5 repeated records.

**Cause.** `timeout` signals its child and then the process group. The second signal gave up the last acknowledgement at once.

**Fix.** The acknowledgement gets three seconds after such a signal. **Cost.** With its node down, the command ends that much later.

**Test.** `tests/bugs/fixed/cursor-repeats-under-timeout.py`.
