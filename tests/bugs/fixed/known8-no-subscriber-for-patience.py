"""A bulk `all` topic's backlog reaches a subscriber that starts late.

The bridge has --patience 3s in place of ten minutes, and the subscriber starts after 8 s. Expected: it gets all 20
messages. With --control the patience is the default.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
for number in range(20):
    rover.put("finding", "/notes", number)
lander.start_bridge(*([] if CONTROL else ["--patience", "3s"]))
time.sleep(8)
heard = lander.program().subscriber("/n1/notes")
need(lambda: heard.matched, "discovery")
holds = until(lambda: len(heard.got) == 20, 10)
verdict(holds, f"{DDS}: of 0-19 the subscriber got {spans(map(int, heard.texts))}")
