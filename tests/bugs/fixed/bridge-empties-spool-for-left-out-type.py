#!/usr/bin/env python3
"""Bulk `all` messages wait in the spool for the node (ros2.md), and a left-out type's records come back with it (team-file.md).

20 notes reach the spool while the node is down. It then starts for a moment with a team file that lacks their type. The bridge ends, but first
deletes them all. --control: the team file is unchanged.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import spans, spool_twenty_notes, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
spool_twenty_notes(rover)
file = rover.node.dir / "team.toml"
text = file.read_text()
file.write_text(text if CONTROL else text.replace('name = "finding"', 'name = "findings"'))
rover.node.start()
time.sleep(2)
rover.stop_bridge()
rover.node.stop()
file.write_text(text)
rover.node.start()
rover.start_bridge()
stored = lambda: list(map(int, lander.stored("finding", "/notes")))
holds = until(lambda: stored() == list(range(20)), 10)
verdict(
    holds, f"of notes 0-19 the lander has {spans(stored())}; the log ends with {rover.warnings()[-400:]!r}"
)
