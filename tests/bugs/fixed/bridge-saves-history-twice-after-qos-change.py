#!/usr/bin/env python3
"""Each bulk `all` message is saved once. A restart repeats no transient-local history, "unless its type or team is new" (ros2.md).

A transient-local publisher has had ten notes saved. The operator sets `qos = "transient-local"`, as known-issues.md advises, and restarts the bridge.
All ten are saved again. --control: the topic has that `qos` from the start.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, spans, verdict

lander, rover = robots(
    2, [{"name": "/notes", "type": "finding", "qos": "transient-local" if CONTROL else "reliable"}]
)
rover.start_bridge()
notes = rover.program().publisher("/notes", latched=True)
need(lambda: notes.matched, "the publisher finds the bridge")
time.sleep(1)
stored = lambda: list(map(int, lander.stored("finding", "/notes")))
for number in range(10):
    notes.write(number)
need(lambda: 9 in stored(), "the notes are saved")
rover.stop_bridge()
rover.file.write_text(rover.file.read_text().replace("reliable", "transient-local"))
rover.start_bridge()
notes.write(10)
need(lambda: 10 in stored(), "a further note is saved")
verdict(stored() == list(range(11)), f"the lander has {spans(stored())}; log: {rover.warnings()!r}")
