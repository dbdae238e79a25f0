# A relay that had rebooted never carried out its saved completion

**Found by** a model tester, on a node without serial numbers.

**Cause.** Its jobs waited for its takeover, which waited for a recovery that no relay makes.

**Fix.** A relay with endings takes part as an observer does, in `takes_part`. That replaces the separate state of winding up, and its snapshot for each step.

**Tests.** `rebooted-relay-keeps-completed-task`, and `rebooted_relay` in the search of endings.
