# A clone that claims out of range is granted its original's task

**Found by** a model tester.

**How it showed.** In about every other run, after the clone had met the voters and rebooted.

**Cause.** By reading, its own open claim hides the original's grant, and only `has_copy` holds it back, which is not saved.

**Fix.** None tried yet. Save `Past::Unplaced` once a copy is heard of.

**Cost.** None.

**Test.** `task-granted-twice-to-clone-that-claims-out-of-range`, which is expected to fail.
