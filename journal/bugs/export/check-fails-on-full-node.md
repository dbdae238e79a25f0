# `rille check` fails on a sound, full node (open)

**Found by** a model tester.

**How it showed.** 2 of 8 checks that were held up ended with "the node has needed a segment's room", and none of 798 that were not.

**Cause,** from reading. The node empties the index of a segment that it reclaims, and the check expects that only of the segment.

**Test.** `tests/bugs/heavy/check-fails-on-full-node.py`, which CI does not play.
