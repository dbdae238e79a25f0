# A child of `fork` hung on the floors' lock

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** 6 of 25 children hung while another thread of the parent scanned.

**Cause.** The child had the lock as held by a thread that it lacks.

**Fix.** A fork takes the lock first.

**Test.** `python-child-of-fork-hangs-on-floors`.
