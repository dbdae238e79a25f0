# The bridge gave a deleted value to new subscribers

**Found by** a model tester of clients and connectors.

**How it showed.** After `rille delete`, a new subscriber of the topic still got the value.

**Cause.** The bridge ignored deletions, so its transient-local writer kept the message.

**Fix and cost.** See [bug-bridge-keeps-superseded-values.md](bridge-keeps-superseded-values.md).

**Test.** `tests/bugs/fixed/bridge-ignores-deletion.py`.
