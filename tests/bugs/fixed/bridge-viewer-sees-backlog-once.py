#!/usr/bin/env python3
"""Best-effort subscribers get a backlog once, and it still waits for a reliable one (ros2.md).

A viewer gets five notes of a transient-local topic, the bridge restarts, and it gets five more. A transient-local recorder then starts.
Expected: each has had all ten, once and in order.
"""

from clients_lab import robots
from connectors_lab import need, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": "transient-local"}])
viewer, due = lander.program().subscriber("/n1/notes", reliable=False), list("0123456789")
for run in range(2):
    if run:
        lander.stop_bridge()
    lander.start_bridge()
    for text in due[5 * run :][:5]:
        rover.put("finding", "/notes", text)
    need(lambda: text in viewer.texts, "the viewer gets the notes")
seen = viewer.texts
recorder = lander.program().subscriber("/n1/notes", latched=True)
need(lambda: recorder.matched, "the recorder finds the bridge")
rover.put("finding", "/notes", "last")
need(lambda: "last" in recorder.texts, "a later note arrives")
verdict(
    seen == due and recorder.texts == [*due, "last"], f"the viewer got {seen}, the recorder {recorder.texts}"
)
