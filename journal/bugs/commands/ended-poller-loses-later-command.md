# A crash lost a command that came after its server had ended

**Found by** a model tester. [The fix for slow pollers](slow-poller-misses-commands.md) caused it, and no release has it.

**How it showed.** A program polled and closed its client. A command came 2 s later, and the node was killed. The command never ran.

**Cause.** The node asked for commands for 10 s after any poll, and a question before a crash counts as a possible hand-over.

**Fix.** That ends with the program's connection.

**Cost.** None.

**Test.** `ended-poller-loses-later-command`, which fails without the fix, and held in ten runs of ten.
