#!/usr/bin/env python3
"""Promised: "every message, once and in order"; a volatile subscriber "that comes later gets what follows".

A bulk `all` topic has qos = "transient-local". Its volatile subscriber handles messages 0 to 4 and crashes. 5 to 9 arrive, and the
subscriber is started again. Expected: it gets 5 to 10, once each. With --control the topic has qos = "reliable". Shown on Fast DDS.
"""

import time

from connectors_lab import CONTROL, DDS, hear_five_notes, need, robots, verdict

qos = "reliable" if CONTROL else "transient-local"
lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1, "qos": qos}])
lander.start_bridge()
first = hear_five_notes(lander, rover)
first.program.kill()
rover.put("finding", "/notes", 5)
time.sleep(1)
second = lander.program().subscriber("/n1/notes")
for number in range(6, 11):
    rover.put("finding", "/notes", number)
need(lambda: "10" in second.texts, "the last message arrives", 60)
time.sleep(2)
verdict(
    second.texts == [str(n) for n in range(5, 11)],
    f"{DDS}: the second run of the subscriber got {' '.join(second.texts)}",
)
