# A wiped robot ran a command again although it had its release

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** The caller's image was put back unannounced, and the robot's log replaced. 0.6.0 ran the command once.

**Cause.** A release to another boot counted only while that command was being asked for.

**Fix.** At first it was kept, and ruled out a later question. With no teammate to bring it, the command still ran again. [The handshake](../../commands-handshake-outside-streams.md) now tells the caller which commands
are older than the robot's fault, and a caller that has restarted since sending them releases none of those.

**Cost.** A command is dropped that waits through both its robot's disk fault and its caller's restart. 0.6.0 dropped it at the fault alone.

**Test.** `command-runs-again-beside-its-reply --alone` was an expected failure, and held in ten runs of ten.
