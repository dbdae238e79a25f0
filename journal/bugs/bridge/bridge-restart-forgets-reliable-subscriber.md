# A restart of the bridge gave a waiting backlog to a viewer

**Found by** a model tester of the bridge's fixes.

**How it showed.** Messages that waited for a reliable subscriber went to a best-effort one after a restart, and the cursor passed
them.

**Cause.** That the topic had had a reliable subscriber was only in memory.

**Fix.** It is in the state directory.

**Cost.** A viewer waits for the reliable subscriber after each start too, for up to `--patience`.

**Test.** `tests/bugs/fixed/bridge-restart-forgets-reliable-subscriber.py`.

The first fix failed three runs in four on a busy machine. If the viewer was found first and the planner during the three seconds of
gathering, the state was stored before the planner had been looked at. It is now stored from the subscribers that were greeted.
