# A wiped robot ran a command again although it had its release

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** The caller's image was put back unannounced, and the robot's log replaced. 0.6.0 ran the command once.

**Cause.** A release to another boot counted only while that command was being asked for.

**Fix.** It is kept, and rules out a later question. With no teammate to bring it, the command still runs again. Dropping all commands from before a fault that the robot knows of would end that, and would lose those that wait.

**Cost.** None measured by itself.

**Test.** `command-runs-again-beside-its-reply` failed before the fix, and held in ten runs of ten after it. `--alone` is expected to fail.
