# A replayed list of addresses silenced a node

**Found by** a model tester.

**How it showed.** One repeated datagram made a node send from the fallback address until it restarted.

**Cause.** It took all its addresses for shared, and never forgot that.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/replayed-address-list-silences-node.py`.
