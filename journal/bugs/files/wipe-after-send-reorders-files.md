# An older file took the name after its origin's log was lost

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** In 3 of 8 turns the name gave the first of two plans.

**Cause.** A file's epoch was saved only at the next tick. Without one it got the new log's, and outranked its successor.

**Fix.** The epoch is saved before the next file's note is written.

**Cost.** One more saved state for each file that is sent.

**Test.** `wipe-after-send-reorders-files` failed before the fix, and held in ten runs of ten after it.
