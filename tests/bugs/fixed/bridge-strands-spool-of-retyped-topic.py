#!/usr/bin/env python3
"""Bulk `all` messages wait in the spool, "where the next run finds them", and drops are logged (ros2.md).

20 notes reach the spool while the node is down. The operator gives the topic another type, deletes its cursor as the manual says, and starts the bridge.
The notes are never saved, and the log does not tell of them. --control: the type stays.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, spool_twenty_notes, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "map.fine"}])
notes = spool_twenty_notes(rover)
rover.stop_bridge(), rover.node.start()
need(
    lambda: "20 messages of /notes wait in the spool for the next start" in rover.warnings(),
    "they are spooled",
)
rover.log.write_text("")
if not CONTROL:
    rover.file.write_text(rover.file.read_text().replace("map.fine", "finding"))
rover.node.call("sub", "--delete-cursor", "ros2:/notes")
rover.start_bridge()
# A refusal that names the spool lets the operator put the type back.
if until(lambda: rover.bridge.poll(), 10) and "spool" in rover.warnings():
    rover.file.write_text(rover.file.read_text().replace("finding", "map.fine"))
    rover.start_bridge()
stored = lambda: lander.stored("map.fine", "/notes") + lander.stored("finding", "/notes")
need(lambda: notes.write("last") or time.sleep(1) or "last" in stored(), "the bridge is back")
got = [int(text) for text in stored() if text.isdigit()]
verdict(got == list(range(20)), f"of 0-19 the lander has {spans(got)}; log: {rover.warnings()!r}")
