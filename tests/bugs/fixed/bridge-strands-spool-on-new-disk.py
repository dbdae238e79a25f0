#!/usr/bin/env python3
"""Bulk `all` messages are fsynced to the spool, "where the next run finds them", and --state follows a node that moves (ros2.md).

The rover's data disk dies out of the lander's range. Its bridge spools 20 notes, and is stopped. The node gets a new disk at another path,
and it and the bridge start. Then the lander is back. Expected: the node has the notes.
--control: the new disk has the old path.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import lab, need, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
stored = lambda: rover.stored("finding", "/notes")
notes = rover.program().publisher("/notes")
need(lambda: notes.write("hello") or time.sleep(0.5) or lander.stored("finding", "/notes"), "a note crosses")
time.sleep(6)
lander.node.stop(), rover.node.kill(), rover.node.wipe()
for number in range(20):
    notes.write(number)
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
rover.stop_bridge()
if not CONTROL:
    rover.node.dir = rover.node.dir.rename(rover.node.dir.with_name("spare"))
rover.node.start(), rover.start_bridge()
need(lambda: rover.log.read_text().count("bridging") == 2, "the bridge starts")
lander.node.start()
need(
    lambda: notes.write("again") or time.sleep(1) or {"hello", "again"} <= set(stored()),
    "the node is refilled",
)
rover.stop_bridge(), rover.start_bridge()
need(lambda: notes.write("last") or time.sleep(1) or "last" in stored(), "the bridge is back")
got = [int(text) for text in stored() if text.isdigit()]
print(rover.warnings(), [str(it.relative_to(lab.FOLDER)) for it in lab.FOLDER.glob("rille-ros2/*/*.spool/*")])
verdict(got == list(range(20)), f"the bridge spooled 0-19; the node has {spans(got)}")
