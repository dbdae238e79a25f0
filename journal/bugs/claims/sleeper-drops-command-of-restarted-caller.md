# A sleeper dropped the command of a caller that had restarted

**Found by** a model tester. The fix for `earlier-command-runs-after-later-one` caused it, and no release has it.

**How it showed.** A rover took a command and was switched off. Its caller restarted, and much later sent another, which the rover never handed over.

**Cause.** A record names no boot whose records have expired, and the rover did not know how long it had slept. So it could not order the two boots, and refused.

**Fix.** Across its own restart, the rover takes a command as the later one if its version and the rover's wall clock both say so. A wrong order now takes a disk fault of the caller,
a restart of the rover, and both clocks wrong, all within one expiry. An exact rule needs the caller to say in each command whether its disk can have forgotten a living one.

**Replaced** by [the caller's release](../../commands-released-by-caller.md), which needs no clock.

**Test.** `sleeper-drops-command-of-restarted-caller`.
