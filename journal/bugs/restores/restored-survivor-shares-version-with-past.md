# A restored node's record is dropped if its version equals the lost past's highest (open)

**Found by** a model tester who reviewed the fix that keeps raised versions.

**How it shows.** A node's clock has gone back, so each start from its backup counts versions from the same point. Its warning after a restore and a restart has the version of a lost one. The teammate delivers neither it nor a gap, and `wait_received` is true.

**Cause.** An echo names a version and no boot, so `pass` takes one that equals a survivor's for that survivor's own, and raises nothing. The teammate drops the survivor as outdated.

**Why it stays.** It was not reached. The echo would need the boot.

**Test.** `tests/bugs/open/restored-survivor-shares-version-with-past.py` is expected to fail.
