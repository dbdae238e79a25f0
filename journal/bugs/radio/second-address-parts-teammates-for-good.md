# A second address parted two teammates for good

**Found by** a model tester.

**How it showed.** One node's frames began to leave from an address that the other had no route to. Nothing flowed, though the listed address worked.

**Cause.** A peer was followed to its frames' source, and the listed address was tried only after a silence.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/second-address-parts-teammates-for-good.py`.
