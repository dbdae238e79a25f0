"""B3: a bulk `all` topic's backlog reaches each of the robot's subscribers.

The file gives no `subscribers`, and the second subscriber starts 6 s after the first. Expected: both get all 20
messages. With --control they start together.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
for number in range(20):
    rover.put("finding", "/notes", number)
lander.start_bridge()
programs = [lander.program(), lander.program()]
time.sleep(3)
first = programs[0].subscriber("/n1/notes")
need(lambda: first.matched, "discovery")
CONTROL or time.sleep(6)
second = programs[1].subscriber("/n1/notes")
need(lambda: second.matched and len(first.got) == 20, "the first subscriber gets the backlog")
holds = until(lambda: len(second.got) == 20, 10)
verdict(holds, f"{DDS}: of 0-19 the second subscriber got {spans(map(int, second.texts))}")
