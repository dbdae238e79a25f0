"""A deleted value is gone, for late subscribers of its topic too.

A subscriber gets a teammate's map, and the key is deleted. Expected: a later subscriber gets only the next map.
"""

import time

from connectors_lab import DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
program = lander.program()
early = program.subscriber("/n1/map", latched=True)
rover.put("map.coarse", "/map", "deleted")
need(lambda: early.got, "the map arrives")
lander.node.call("delete", "map.coarse", "/map").check_returncode()
time.sleep(3)
late = lander.program().subscriber("/n1/map", latched=True)
need(lambda: late.matched, "discovery")
time.sleep(2)
rover.put("map.coarse", "/map", "next")
need(lambda: "next" in late.texts and "next" in early.texts, "the next map arrives")
verdict(late.texts == ["next"], f"{DDS}: after the deletion a new subscriber got {late.texts}")
