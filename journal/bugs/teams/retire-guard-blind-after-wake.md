# `rille retire` did not refuse a running neighbour just after a suspend

**Found by** a model tester of the operator's tools. It is what [the fix for a start](retire-guard-blind-after-start.md) had left.

**How it showed.** A node woke after 8 s without its radio, and at once retired a neighbour that had been running all along.

**Cause.** The command took six seconds without a frame for six seconds of listening, though the node had been asleep.

**Fix.** It always listens for six seconds. **Cost.** Without `--force`, retiring a long-dead node takes that much longer. **Test.** `tests/bugs/fixed/retire-guard-blind-after-wake.py`.
