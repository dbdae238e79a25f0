# A command ran again after a fault that its robot had not noticed

**Found by** the random test of commands, beyond its twelve seeds, and by a model that read the manual. It took an image that was put back without `rille restored`, or a log from `rille init` that first met an emptied teammate.

**Cause.** Only a boot's first teammate was asked whether the disk had forgotten anything. A hand-over also left no trace outside that disk until the program replied.

**Fix.** Each hand-over writes an empty `taken` record. Teammates save its version and give it in their greetings, and each is checked against the disk, so the teammate that brings the command again also tells of the fault.
A first log hands over nothing that is older than itself.

Counting every `all` record in the greeting's version of values was tried first. In `restarts` 17 a node with an intact disk then started an epoch, so the version has a field of its own.

**Cost.** One small record for each command. A command that waits for a robot's very first start is dropped.

**What is left.** An image is put back unannounced, and no teammate that the robot meets has heard the `taken` record. That robot has the same disk and hears the same frames as one that slept through the command.
Two designs are exact, and neither was built. Dropping every command that is older than the boot ends the wait for a sleeper. Having the caller release each command to one boot takes three trips for every "stop", and needs the caller in reach.

**Replaced** by [the release by the caller](../../commands-released-by-caller.md), which also ends what was left.

**Test.** `a_command_does_not_come_again_after_a_fault_that_the_first_teammate_knows_nothing_of`.
`command-runs-again-after-unannounced-restore` plays it on processes, and with `--mule` shows what is left.
