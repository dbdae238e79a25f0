#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved once, and a restart of the bridge does not repeat a transient-local history (ros2.md).

The rover has written 2 MB of other findings and then five notes, which the lander has. It loses its log, and its bridge restarts while the
lander refills it. The bridge sees no note of its own yet, takes the team for a new one, and saves the history again.
--control: the bridge restarts after the refill.
"""

import os
import time

import rille

from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
client = rille.Client(rover.node.dir)
for _ in range(40):
    client.write("finding", "sample", os.urandom(50_000))
rover.start_bridge()
notes = rover.program().publisher("/notes", latched=True)
for number in range(5):
    notes.write(number)
has = lambda robot, text: lambda: time.sleep(0.5) or text in robot.stored("finding", "/notes")
need(has(lander, "4"), "the lander has the notes", 40)
rover.stop_bridge()
rover.node.kill()
rover.node.wipe()
rover.node.start()
time.sleep(4)
if CONTROL:
    need(has(rover, "4"), "the rover is refilled", 40)
rover.start_bridge()
notes.write("last")
need(has(lander, "last"), "a later note arrives", 40)
stored = lander.stored("finding", "/notes")
verdict(stored == [*"01234", "last"], f"the lander has {' '.join(stored)}")
