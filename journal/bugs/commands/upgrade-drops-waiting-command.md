# An upgrade drops the commands that wait

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** The call ends as unknown, though a program serves in time.

**Cause.** 0.6.0 noted no boot as one whose commands may be released, so they pass for those from before a disk fault.

**Fix.** None tried. The upgrade could enter the boots of the node's own living commands. The changelog says to let commands end first.

**Cost.** None.

**Test.** `upgrade-drops-waiting-command`, which is expected to fail.
