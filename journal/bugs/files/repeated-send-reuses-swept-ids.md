# After a repeated send, new files took ids whose notes had been deleted

**Found by** a model tester, before its release. 25 of 40 accepted files were dropped without a word.

**Cause.** A repeated send gives an old id the newest rank, and a restart went on from that id. So new files fell into blocks that were deleted by prefix. After a lost `log/`, they passed for forgotten ones.

**Fix.** A restart goes on from the end of that file's series.

**Test.** `repeated-send-reuses-swept-ids`.

**What is left,** by reading: a series ends at a gap of 32,768 forgotten files.
