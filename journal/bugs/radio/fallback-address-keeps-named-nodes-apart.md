# A shared fallback address kept nodes with host names apart

**Found by** a model tester.

**How it showed.** They never met. The same held with one listed address.

**Cause.** Only a node's own listed IPv4 address was ever chosen as the source.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/fallback-address-keeps-named-nodes-apart.py`.
