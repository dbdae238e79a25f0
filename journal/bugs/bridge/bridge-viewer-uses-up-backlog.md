# A viewer used up the recorder's backlog

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** A best-effort viewer looked at a topic before its reliable recorder first started. The recorder got 0 of 50 messages.

**Cause.** A topic needed a reliable subscriber only once it had had one. And after ten minutes the default `--patience` gave any backlog up.

**Fix.** A backlog always needs a reliable subscriber, so the note of whether it had one is gone. `--patience` has no default.
Showing the backlog to viewers without moving the cursor was not built: ROS cannot address one subscriber, so they would get it all again with the recorder.

**Cost.** Best-effort subscribers alone get nothing without `--patience`, and a topic that nobody reads takes room in the node. The log tells of both.

**Test.** `tests/bugs/fixed/bridge-viewer-uses-up-backlog.py`. `bridge-best-effort-misses-backlog` relied on the old behaviour, and now first lets a patience end.
