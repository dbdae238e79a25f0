#!/usr/bin/env python3
"""The messages of a subscriber that leaves go to its successor, and others get only those twice.

Two programs subscribe to a bulk `all` topic. One crashes, and its subscriber is loaded into the other program, as into a component
container. Expected: the successor gets all from the message that the crashed one missed, and the healthy subscriber gets only that
one twice, which the log tells. With --control the new one has a process of its own.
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
verdict(
    healthy.texts == list("01233456")
    and successor.texts == list("3456")
    and lander.warnings().count("/n1/notes repeats 1 messages") == 1,
    f"{DDS}: the healthy subscriber got {' '.join(healthy.texts)}, and the successor {' '.join(successor.texts)}; "
    f"log: {lander.warnings()!r}",
)
