#!/usr/bin/env python3
"""`latest` values never regress (P4), and a restarted bridge still gives a late subscriber the newest.

A ROS program on the lander has had the rover's second map, which a scout has missed. The lander loses its log, is refilled by the scout,
and its bridge restarts. The program must not get the first map again. --control: the bridge runs on.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

lander, rover, scout = robots(3, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
maps = lander.program().subscriber("/n1/map", latched=True, depth=1)
rover.put("map.coarse", "/map", "first")
need(lambda: maps.got and scout.stored("map.coarse", "/map"), "the first map arrives")
scout.node.stop()
rover.put("map.coarse", "/map", "second")
need(lambda: "second" in maps.texts, "the second map arrives")
rover.node.stop()

CONTROL or lander.stop_bridge()
lander.node.stop(), lander.node.wipe(), lander.node.start(), scout.node.start()
need(lambda: lander.node.call("get", "map.coarse", "/map").returncode == 0, "the lander catches up", 60)
CONTROL or lander.start_bridge()
time.sleep(10)
rover.node.start()
late = lander.program().subscriber("/n1/map", latched=True, depth=1)
holds = until(lambda: "second" in late.texts, 30) and maps.texts == sorted(maps.texts)
verdict(holds, f"the program got {maps.texts}, and a later one {late.texts}")
