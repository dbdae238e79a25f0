# "Drive" ran after "stop"

**Found by** a model tester. A caller lost its log between two commands. The robot ran the second, and then the first, which a teammate brought.

**Cause.** A stream does not order boots across a disk fault, and the inbox handed over whatever came.

**Fix.** The robot saves the boot of each caller's last command, with the cursor, until that command has expired. A command of another boot runs only if it names that boot as an earlier one, or was certainly made after that hand-over.
Versions would drop fewer, but they can fall with a lost disk and a wrong clock.

**Cost.** If commands from both sides of a caller's disk fault wait for a robot, only the side that arrives first runs.

**Tests.** `earlier-command-runs-after-later-one` and `a_command_from_a_callers_lost_disk_does_not_follow_a_later_one`. The random test of commands now checks order too.
