# The bridge erased a living publisher's latched message

**Found by** a model tester of connectors.

**How it showed.** The bridge had started while its node was catching up. When one of two publishers of `/tf_static` ended, the other's message left every robot.

**Cause.** A node that is catching up shows no values, so the bridge held an empty message for each place. It then moved one to the topic's own name.

**Fix.** The bridge takes the message from its publisher's history, and never moves one that it does not know. **Cost.** None.

**Test.** `tests/bugs/fixed/bridge-erases-latch-after-catching-up.py`, also with `--wipe`.
