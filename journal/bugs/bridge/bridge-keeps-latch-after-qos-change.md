# A dead publisher's map outlived a change of `qos`

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** `qos = "transient-local"` was removed, and late subscribers got an old map beside the new one, once after it.

**Cause.** Only a transient-local topic vacated its further places.

**Fix.** Any bulk `latest` topic vacates them at its first message.

**Cost.** One scan for each such topic and start.

**Test.** `tests/bugs/fixed/bridge-keeps-latch-after-qos-change.py`.
