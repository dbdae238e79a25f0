#!/usr/bin/env python3
"""After `chown -R` on most voters, "claims wait until all have met", and not for `rille resume --claims` (recovery.md).

Three nodes of 0.5.0 are killed. Each directory gets `chown -R`, as from a container's entry point, and is started with 0.6.0.
No log is emptied, restored or moved, which are the cases that CHANGELOG.md names. All three meet, and one claims a task.
--control: the nodes run 0.6.0 from the start. --stay: they start with 0.5.0 again. Both grant the claim.
"""

import os
import sys
import time

from ops_lab import CONTROL, RILLE, meet, program, run, team, verdict

OLD = program("RILLE_05")
nodes = team(3, binary=RILLE if CONTROL else OLD)
meet(*(node.start() for node in nodes))
assert nodes[0].json("claim", "before", "--timeout", "20s")["outcome"] == "granted"
time.sleep(2)
for node in nodes:
    node.kill()
time.sleep(0.1)
for node in nodes:
    run("chown", "-R", f"{os.getuid()}:{os.getgid()}", node.dir)
meet(*(node.start(OLD if "--stay" in sys.argv else RILLE) for node in nodes))
answer = nodes[1].json("claim", "after", "--timeout", "60s")
verdict(
    answer["outcome"] == "granted",
    f"with all three connected, the claim is {answer['outcome']}: {answer.get('reason', '')}",
)
