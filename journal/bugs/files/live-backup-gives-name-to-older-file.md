# After a restore, an older or cancelled file takes the name (open)

**Found by** a model tester.

**How it showed.** A recipient that was away saved version 6 of 10. With `--cancel` it saved a file that had been cancelled long before.

**Cause,** from reading. `Backup::copy` copies `files/` after the log, so it can have a state with no epoch and no note. `Sender::settle_file` waits for the team's notes only if there is an epoch. So it writes `Kept` in the new epoch, which beats the old note of the file's end.

**Test.** `tests/bugs/open/live-backup-gives-name-to-older-file.py`.
