#!/usr/bin/env python3
"""O4, B3; ros2.md: the messages of a subscriber that leaves "go to the subscribers that have come since, and to no others again".

Two programs subscribe to a bulk `all` topic. One crashes, and its subscriber is loaded into the other program, as into a component
container. Expected: the healthy subscriber gets each message once. With --control the new one has a process of its own. Shown on Cyclone DDS.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 2}])
lander.start_bridge()
healthy, doomed = (lander.program().subscriber("/n1/notes") for _ in range(2))
for number in range(3):
    rover.put("finding", "/notes", number)
need(lambda: len(healthy.got) == len(doomed.got) == 3, "the first messages arrive")
time.sleep(1)
doomed.program.kill()
rover.put("finding", "/notes", 3)
need(lambda: "3" in healthy.texts, "the next message arrives")
successor = (lander.program() if CONTROL else healthy.program).subscriber("/n1/notes")
for number in range(4, 7):
    rover.put("finding", "/notes", number)
need(lambda: "6" in successor.texts, "the last message arrives", 50)
time.sleep(1)
verdict(healthy.texts == list("0123456"), f"{DDS}: the healthy subscriber got {' '.join(healthy.texts)}")
