#!/usr/bin/env python3
""" "To publish a backlog again, stop the bridge, and delete the cursor and the topic's `.delivered` files there" (ros2.md).

A best-effort viewer has had notes 0-4, and the operator does that. Expected: it gets them again.
--control: the subscriber is reliable.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import lab, need, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge()
viewer = lander.program().subscriber("/n1/notes", reliable=CONTROL)
for number in range(5):
    rover.put("finding", "/notes", number)
need(lambda: len(viewer.got) == 5, "the notes arrive")
time.sleep(2)
lander.stop_bridge()
assert lander.node.call("sub", "--delete-cursor", "ros2:/notes").returncode == 0
for file in lab.FOLDER.glob("rille-ros2/*/*.delivered"):
    file.unlink()
lander.start_bridge()
rover.put("finding", "/notes", 5)
need(lambda: "5" in viewer.texts, "a new note arrives")
verdict("".join(viewer.texts) == "01234012345", f"the subscriber got {viewer.texts}")
