# A Python poll lost its command on a paused node

**Found by** a model tester. [Ending waits on a frozen node](calls-hang-on-frozen-node.md) had caused it.

**How it showed.** A poll timed out during a pause of 3 s, and the command never came.

**Cause.** The request stayed in the socket, and the node took the command for it.

**Fix.** A request says when its client gives up, and the node takes nothing later. For a pause between the take and its answer, the request also has a ticket, with which the next poll gets the same command. No test plays that moment.

**Cost.** None measured by itself.

**Test.** The tester saw `python-poll-loses-command-on-frozen-node` fail, and it held in ten runs of ten.
