# `chown -R` after a crash dropped the caller's waiting commands

**Found by** a model tester. 0.6.0 loses them too.

**How it showed.** The robot came in time, and never ran the command.

**Cause.** The files then look as after a restore in place, and a restored disk may have forgotten a release. That was first called impossible to tell. A second reader saw that it held only for what the files recorded.

**Fix.** A commit with a release or a question ends [the lease](../../version-limits.md), which no backup can bring back. A log whose lease holds has forgotten neither, so its start is no fault for commands.
Questions count too, or the command would still be lost when both nodes get `chown -R`.

**Cost.** One more fsync of the directory in each such commit, so two on a command's way. That was not timed. A file system without birth times still drops the commands.
An image that is put back unannounced is no longer noticed for commands by the luck of a `chown -R`.

**Tests.** `a_waiting_command_outlasts_crashes_with_chown` fails without the fix, and `a_backup_that_looks_like_chown_repeats_no_command` if the lease is not ended.
`chown-drops-waiting-command` held in ten runs of ten.
