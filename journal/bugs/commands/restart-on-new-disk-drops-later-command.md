# A restart dropped a command that was sent after a disk fault

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** The caller got a new disk, called an absent robot, and restarted cleanly. It then refused the command.

**Cause.** Catching up outlasts restarts and begins further incarnations, and each passed for a new fault.

**Fix.** Only the start of catching up counts, or a fault that the start of a boot shows.

**Cost.** None measured by itself.

**Test.** The tester saw `restart-on-new-disk-drops-later-command` fail, and it held in ten runs of ten, also with `--met`.
