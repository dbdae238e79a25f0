#!/usr/bin/env python3
"""What appears under a robot's name is what that robot has published (ros2.md).

Two robots are in one ROS domain, as they are by default. Only the rover publishes notes. Expected: the lander does not save them as its own,
and a bridge ends with an error that names ROS_DOMAIN_ID. --control: each has a domain of its own, and both bridges run on.
"""

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

lander, rover = both = robots(2, [{"name": "/notes", "type": "finding"}])
if not CONTROL:
    lander.domain = rover.domain
rover.start_bridge()
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "the publisher finds its bridge")
lander.start_bridge()
until(lambda: lander.bridge.poll() is not None, 10 if CONTROL else 40)
notes.write("note")
until(lambda: len(lander.stored("finding", "/notes")) > 1, 3)
stored, is_told = lander.stored("finding", "/notes"), "ROS_DOMAIN_ID" in lander.warnings()
verdict(len(stored) <= 1 and is_told != CONTROL, f"the lander has {stored}, and logged {lander.warnings()!r}")
