# With `subscribers = 1`, a best-effort subscriber got none of its backlog

**Found by** a model tester of connectors.

**How it showed.** On Fast DDS, 13 of 13 backlogs were published before the subscriber had found the bridge, and the cursor moved on.

**Cause.** Only an acknowledgement shows that a subscriber has found the bridge. With a number in the file, the bridge waited for nothing else.

**Fix.** It gives a best-effort subscriber the three seconds that it gives any without that number. **Cost.** Those three seconds.

**Test.** `tests/bugs/fixed/bridge-best-effort-misses-backlog.py`.
