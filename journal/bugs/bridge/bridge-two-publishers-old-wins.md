# The older of two publishers' messages won

**Found by** a model tester of connectors.

**How it showed.** While the node restarted, a `latest` topic ended on the older message.

**Cause.** Messages waited in RustDDS, which hands them out by their publisher's GUID.

**Fix and cost.** They are taken as they arrive: see [bug-bridge-publisher-exit-loses-waiting.md](bridge-publisher-exit-loses-waiting.md).

**Test.** `tests/bugs/fixed/bridge-two-publishers-old-wins.py`.
