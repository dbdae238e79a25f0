# Dropping a wrong file unread took the name from the good one

**Found by** a model tester, after the first fixes of names.

**How it showed.** After the cancelled plan had been removed by its id, the name gave nothing.

**Cause.** Any whole file that was removed counted as taken by a program.

**Fix.** The recipient's note says if it was dropped unread. A hand-over is saved at once. A removal that a crash has cut off, and a note of 0.6.0, count as taken.

**Cost.** One saved state for each file that is taken.

**Test.** `dropping-cancelled-file-takes-name-from-good-one` failed before the fix, and held in ten runs of ten after it.
