# A recall stops at an observer

Open.

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** A wiped member behind a late observer got nothing of a stream, not even new records, in 3 of 3 runs. 0.6.0 gave it a gap and went on.

**Cause,** by reading. The holder never lets the asker skip, and the observer never fetches bytes that it has voided.

**Fix.** None has been tried. A node on the way must carry recalled bytes that it has skipped, as it does those that it has pruned. Recalls stay meanwhile, since the gap that they replace lost records.

**Test.** `recall-stops-at-observer`.
