# The bridge skipped messages that the node still had

**Found by** a model tester of connectors.

**How it showed.** A topic had arrears, and its subscriber crashed in their last batch. The patience ended again. The next subscriber got that
batch, and none of the ten messages that had come meanwhile. No gap was logged.

**Cause.** Arrears ended at the end of a replay, which is fixed when the replay begins. The cursor had gone past it while the batch waited.

**Fix.** Arrears end only with a replay during which the cursor has not moved on. Otherwise a new replay follows. **Cost.** None.

**Test.** `tests/bugs/fixed/bridge-skips-messages-after-arrears.py`.
