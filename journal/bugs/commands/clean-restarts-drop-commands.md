# Clean restarts made a robot drop the commands of its sleep

**Found by** a model tester, twice. The first fixes of repeated commands caused both, and no release has them.

**Cause.** In one, the robot's wall clock had stood still, and the order of its caller's boots went by that clock. In the other, a restarted teammate took the robot's present boot for a forgotten one.

**Fix and cost.** [The caller releases each command](../../commands-released-by-caller.md), which has deleted both rules.

**Tests.** `sleeper-without-clock-drops-command` and `teammates-restart-makes-rover-drop-commands`. The tester saw both fail, and both now hold in ten runs of ten.
