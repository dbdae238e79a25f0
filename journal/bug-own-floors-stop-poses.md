# The floors of own values take the room of poses (open)

**Found by** a model tester of the fixes for restarts and pacing.

**How it shows.** A node with a full budget of 4 MiB writes 200 new keys a second, which live 20 s. About 12% of its poses get `DiskFull`.

**Cause.** [Each such key has a floor](bug-replaced-value-returns-after-restart.md) in the table for twice its expiry, and those are admitted to the poses' reserve.

**Why it stays.** It was found too late to mend. The bug that the floors cure was a wrong answer, and this is a refusal.

**Test.** `tests/bugs/open/own-floors-stop-poses.py`, expected to fail.
