# After a restore, an older or cancelled file took the name

**Found by** a model tester.

**How it showed.** A recipient that was away saved version 6 of 10. With `--cancel` it saved a file that had been cancelled long before.

**Cause.** A backup copies `files/` after the log, so it can have a state with no epoch and no note. The sender waited for the team's notes only if there was an epoch. So it wrote `Kept`
in the new epoch, which beat the old note of the file's end. A file that had just been sent again did the same, with its older note in the log.

**Fix.** Only a file that a program has sent since the folder was read gets a note before the node has caught up. A state also has the epoch in which it was accepted, which
it keeps if no neighbour has its note. And a read that shows the deletion of its own key ends it, as that of a prefix did. That last was a race with the subscription, and has no test of its own.

**Rejected.** Leaving such files out of the backup would lose accepted ones, and mend no other kind of copy.

**Cost.** Two or three bytes in each state.

**Test.** `live-backup-gives-name-to-older-file` and its four variants, which all fail on 16cb99f1. Its first form met the moment by chance. Now strace holds the node there.
