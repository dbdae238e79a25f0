# Nodes at unlisted addresses forgot each other at a restart

**Found by** a model that read the code.

**How it showed.** They stayed apart until a listed teammate came.

**Cause.** No address was saved.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/unlisted-nodes-forget-each-other.py`.
