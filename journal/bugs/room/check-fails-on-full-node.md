# A slow check of a sound, full node failed

**Found by** a model tester of the fix for removals, which had caused it. No release has it.

**Cause.** The node empties a removed segment's index too, and the check left out only the segment.

**Fix.** It leaves out both.

**Test.** `tests/bugs/fixed/check-fails-on-full-node.py`.
