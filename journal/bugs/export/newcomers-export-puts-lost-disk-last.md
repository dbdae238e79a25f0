# A newcomer's export put a lost disk's records last

**Found by** a model tester.

**How it showed.** A writer of long-lived alerts was restored. An added node got its new alerts before those of its lost disk, and exported them in that order. Its replay was right.

**Cause and fix.** Those of [the older bug](export-puts-lost-disk-last.md), which so needs no second lost disk.

**Test.** `newcomers-export-puts-lost-disk-last`.
