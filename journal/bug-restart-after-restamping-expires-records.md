# After a new disk, a restart ends the node's living time-sensitive records (open)

**Found by** a model tester who checked a record of clients' calls.

**How it shows.** A node on a new disk writes a warning with a version below its past, meets a teammate, and restarts cleanly. It then no longer delivers the warning, and waits for it say `expired`.

**Cause.** The disk has the record only under its old version. So `Versions::raise` forgets the type's notes of birth, and the next boot has no survivors.

**Why it stays.** There was no time for an attempt. The tester proposes to keep the notes, and to save the version by which the records were raised.

**Test.** `tests/bugs/open/restart-after-restamping-expires-records.py` is expected to fail.
