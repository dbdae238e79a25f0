# A cancelled file got its name back

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** After 1,000 other files, a name gave the cancelled plan.

**Cause.** Only the origin's note said that it was cancelled.

**Fix.** The recipient saves that with its copy.

**Test.** `forgotten-cancel-gives-name-back`.
