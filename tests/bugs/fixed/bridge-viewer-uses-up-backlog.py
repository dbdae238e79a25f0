#!/usr/bin/env python3
"""A backlog stays until reliable subscribers acknowledge it, so programs may start in any order. Best-effort subscribers will do
only after --patience (ros2.md).

The lander's node holds 50 of the rover's notes. A best-effort viewer looks at the topic for 8 s, and ends. The reliable recorder then
starts for the first time, about 15 s after the bridge. It gets none of the 50: the bridge asks for a reliable subscriber only once the topic
has had one, so it has moved its cursor past notes that nobody acknowledged.
--control: no viewer.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge(), rover.start_bridge()
source = rover.program().publisher("/notes")
need(lambda: source.matched, "the publisher finds the bridge")
time.sleep(1)
for number in range(50):
    source.write(number)
need(lambda: len(lander.stored("finding", "/notes")) == 50, "the lander's node has the notes")

viewer = lander.program()
if not CONTROL:
    view = viewer.subscriber("/n1/notes", reliable=False, depth=5)
    need(lambda: view.matched, "the viewer finds the bridge")
time.sleep(8)
viewer.quit()
time.sleep(2)

recorder = lander.program().subscriber("/n1/notes")
need(lambda: recorder.matched, "the recorder finds the bridge")
source.write("last")
need(lambda: "last" in recorder.texts, "a later note arrives")
count = len(set(recorder.texts) - {"last"})
verdict(
    count == 50, f"the only reliable subscriber got {count} of 50 notes; the log has {lander.warnings()!r}"
)
