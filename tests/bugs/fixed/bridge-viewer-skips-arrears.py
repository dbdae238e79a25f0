#!/usr/bin/env python3
"""With --patience, a later subscriber gets the backlog that the node still has, or the log tells of a gap (ros2.md).

The rover's notes 0-4 outwait the patience of the lander's bridge, which then restarts. A best-effort viewer comes, and the rover writes
note 5. After the patience the viewer leaves, and a reliable recorder comes. Expected: one of them has had each note.
--control: the bridge does not restart.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

PATIENCE = 12
lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
start = lambda: lander.start_bridge("--patience", f"{PATIENCE}s")
start()
for number in range(5):
    rover.put("finding", "/notes", number)
need(lambda: "may now prune" in lander.log.read_text(), "the patience ends")
time.sleep(3)
if not CONTROL:
    lander.stop_bridge(), start()
viewer = lander.program().subscriber("/n1/notes", reliable=False)
rover.put("finding", "/notes", 5)
need(lambda: "5" in viewer.texts, "the viewer gets the new note")
time.sleep(PATIENCE + 6)
viewer.program.quit()
recorder = lander.program().subscriber("/n1/notes")
need(lambda: recorder.matched, "the recorder finds the bridge")
rover.put("finding", "/notes", 6)
need(lambda: "6" in recorder.texts, "the recorder gets a new note")
stored = lander.stored("finding", "/notes")
verdict(
    set(viewer.texts + recorder.texts) == set(stored),
    f"the node has {stored}; the viewer got {viewer.texts} and the recorder {recorder.texts}; log: {lander.warnings()!r}",
)
