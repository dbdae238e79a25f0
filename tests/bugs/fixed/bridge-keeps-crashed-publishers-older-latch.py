#!/usr/bin/env python3
"""A latched message goes with its publisher, "but the topic's last one stays", and a late subscriber gets the newest (ros2.md).

The rover's mapper publishes "old" on the transient-local /map, and crashes. Its next run publishes "new", which reaches the lander, and ends 3 s later.
The bridge erases "new" on all nodes, as the graph still lists the dead run. "old" stays for good. --control: the first run ends cleanly.
--restart: the bridge restarts after the second run.
"""
# Variants: --restart

import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import LEASE, need, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
stored = lambda: lander.stored("map.coarse", "/map") + lander.stored("map.coarse", "/map#1")
for text in "old", "new":
    mapper = rover.program()
    mapper.publisher("/map", latched=True, depth=1).write(text)
    need(lambda: text in stored(), f"the lander has {text}")
    time.sleep(3)
    mapper.kill() if text == "old" and not CONTROL else mapper.quit()
    time.sleep(2)
if "--restart" in sys.argv:
    rover.stop_bridge()
    rover.start_bridge()
time.sleep(LEASE + 5)
late = lander.program().subscriber("/n1/map", latched=True)
need(lambda: late.got, "a late subscriber gets a map")
time.sleep(3)
verdict(late.texts[-1] == "new", f"a late subscriber got {late.texts}, and the lander's node has {stored()}")
