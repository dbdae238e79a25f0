# A passing write error at a new segment keeps the node down (open)

**Found by** a model tester, in a record check on thin volumes. It showed in 6 of 7 runs, 0.8.0's among them. No data was lost.

**Cause,** in part from reading. A segment's first commit fails, and `Writer::commit` cuts the file back to its header. The kernel cannot read that page until the next mount, and opening refuses the file, though its length shows that it has no commit.

**To try.** Remove the file when its first commit fails, or open it as one whose creation was cut short. It was found too late to try either.

**Test.** `tests/bugs/heavy/write-error-at-new-segment-keeps-node-down.py`.
