#!/usr/bin/env python3
"""A first or transient-local subscriber gets a bulk `latest` topic's newest message (ros2.md). Model-written.

While the rover is away, the lander loses its log, is refilled, and deletes the old maps. Only after that the rover's program
publishes a new map. The rover comes back. Expected: a subscriber on the lander gets that map.
--control: the lander only restarts.
"""

import time

from connectors_lab import CONTROL, lab, need, robots, until, verdict

lander, rover, third = robots(3, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
for robot in lander, rover:
    robot.start_bridge("--state", str(lab.FOLDER / "state"))
maps = rover.program().publisher("/map", latched=True, depth=1)
maps.write("old")
need(lambda: lander.stored("map.coarse", "/map") == ["old"], "the old map arrives", 90)
rover.node.stop(), lander.node.stop()
CONTROL or lander.node.wipe()
lander.node.start()
need(lambda: lander.node.call("get", "map.coarse", "/map").returncode == 0, "the lander is refilled", 90)
assert lander.node.call("delete", "map.coarse", "--prefix", "/map", "--replicated").returncode == 0
lander.node.stop(), third.node.stop(), rover.node.start()
time.sleep(2)
maps.write("new")
need(lambda: rover.stored("map.coarse", "/map") == ["new"], "the new map is saved", 90)
lander.node.start(), third.node.start()
time.sleep(10)
viewer = lander.program().subscriber("/n1/map", latched=True)
holds = until(lambda: viewer.texts == ["new"], 30)
said = lander.node.call("get", "map.coarse", "/map").stderr.decode()
verdict(
    holds,
    f"the subscriber has {viewer.texts}; get says {said!r}; the bridges log {lander.warnings() + rover.warnings()!r}",
)
