# The origin's bridge wrote a deleted value again

**Found by** a model tester of the bridge's fixes.

How it showed, its cause, fix and cost are in [bug-bridge-restart-replays-old-latch.md](bridge-restart-replays-old-latch.md).

**Test.** `tests/bugs/fixed/bridge-restart-revives-deleted-value.py`.
