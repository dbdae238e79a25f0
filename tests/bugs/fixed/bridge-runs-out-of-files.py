#!/usr/bin/env python3
"""Eight robots bridge 40 bulk `all` topics, under the usual soft limit of 1,024 open files.

The lander subscribes to all 280 topics of its teammates, and each gets one message. Expected: all arrive.
With --control the soft limit is raised to the hard one.
"""

import resource
import time

import rille

import lab
from connectors_lab import CONTROL, DDS, cdr, robots, until, verdict

topics = [f"/t{number}" for number in range(40)]
lander, *rovers = robots(8, [{"name": topic, "type": "finding", "subscribers": 1} for topic in topics])
program = lander.program()
heard = [program.subscriber(f"/{rover.name}{topic}") for rover in rovers for topic in topics]
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard if CONTROL else 1024, hard))
lander.start_bridge("--state", str(lab.FOLDER / "state"))
time.sleep(5)
for rover in rovers:
    rille.Client(rover.node.dir).write_batch([("finding", topic, cdr("0")) for topic in topics])
until(lambda: all(end.got for end in heard), 30)
silent, exited = sum(not end.got for end in heard), lander.bridge.poll() is not None
verdict(not silent, f"{DDS}: {silent} of {len(heard)} topics are silent; the bridge has exited: {exited}")
