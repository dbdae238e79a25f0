# A late record can lack its mark, and a reader can stay in doubt (open)

**Found by** a model's review.

**How it showed.** Neither has been seen. [The entry on breaks](../../breaks.md) has both.

**Cause,** from reading. Equal prints pass for a proof of order, once in 50,000 at most. A query that has been answered is not asked again.

**Test.** None.
