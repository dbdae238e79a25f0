# After a restart, a fast type's keys wait for another's lead (open)

**Found by** a model tester of the fixes for restarts and pacing.

**How it shows.** A type has a `max_rate` above 1,000. After a restart amid a burst on one key, a write of another waits 8.9 s.

**Cause.** Such a type is paced by key, but its lead is saved for the type.

**Why it stays.** It was found too late to mend. Nothing is lost.

**Test.** `tests/bugs/open/fast-type-keys-wait-after-restart.py`, expected to fail.
