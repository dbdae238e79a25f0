# The bridge dropped a late subscriber's backlog while its node was being refilled

**Found by** a model tester of fixes. 0.4.0 has it too.

**How it showed.** A topic had waited out its `--patience`, and the node then lost its disk. A subscriber that started before the refill got none of ten findings, with no word in the log.

**Cause.** The arrears ended with their replay, which ends at once on an empty node. The bridge then went on from the cursor, which had passed those records.

**Fix.** The arrears are followed like any stream, and end only once they have reached the cursor.

**Test.** `tests/bugs/fixed/bridge-drops-arrears-during-refill.py`.
