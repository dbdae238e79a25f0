#!/usr/bin/env python3
"""Bulk `all` messages wait in the spool, and the log names a spool that may be the node's (ros2.md).

The rover's data disk dies out of range, and its bridge spools 20 notes. The node gets a new disk at another path, and the bridge cannot
read the key there. Expected: the log names the spool, and its remedy saves the notes. --control: the bridge can read the key.
"""

import re
import shutil
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge()
stored = lambda: rover.stored("finding", "/notes")
notes = rover.program().publisher("/notes")
need(lambda: notes.write("hello") or time.sleep(0.5) or stored(), "the bridge hears the publisher")
lander.node.stop(), rover.node.kill(), rover.node.wipe()
for number in range(20):
    notes.write(number)
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
rover.stop_bridge()
rover.node.dir = rover.node.dir.rename(rover.node.dir.with_name("spare"))
rover.node.start()
if not CONTROL:
    (rover.node.dir / "team.key").unlink()
rover.start_bridge()
need(lambda: notes.write("again") or time.sleep(1) or "again" in stored(), "the bridge is back")
rover.stop_bridge()
if named := re.search(r"wait in (/\S+), .* in the place of (\S+)", rover.warnings()):
    shutil.rmtree(named[2])
    shutil.move(named[1], named[2])
rover.start_bridge()
need(lambda: notes.write("last") or time.sleep(1) or "last" in stored(), "the bridge is back")
got = [int(text) for text in stored() if text.isdigit()]
verdict(got == list(range(20)), f"of 0-19 the node has {spans(got)}; log: {rover.warnings()!r}")
