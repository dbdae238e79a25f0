# The bridge saved only ten of a burst of warnings

**Found by** a model tester of clients and connectors.

**How it showed.** Of 30 warnings that a program published at once, the last ten were saved, and nothing was logged.

**Cause.** They waited in a reader that kept ten, while each write took an fsync.

**Fix and cost.** See [bug-bridge-publisher-exit-loses-waiting.md](bridge-publisher-exit-loses-waiting.md).

**Test.** `tests/bugs/fixed/bridge-drops-burst-of-warnings.py`.
