# A backlog's topic that got another type kept the old one from being pruned

**Found by** a model tester of connectors.

**How it showed.** After `/tiles` had moved from `map.fine` to `map.medium`, other writers of `map.fine` were refused for good.

**Cause.** A cursor keeps every type that it has had, and the bridge moves only the present one.

**Fix.** The bridge notes a backlog's type, and refuses to start with another while the cursor exists. Deleting the cursor by itself would let a mistyped
file cost the messages that wait, and repeat the others.

**Cost.** One command at such a change.

**Test.** `tests/bugs/fixed/bridge-retyped-topic-fills-disk.py`, which follows the error's advice.
