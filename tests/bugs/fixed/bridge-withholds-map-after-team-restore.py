#!/usr/bin/env python3
"""A first or transient-local subscriber of a bulk `latest` topic gets the newest message (ros2.md).

The whole team is put back to its backups, with `rille restored`, and all programs start anew. The nodes are level, and `rille get`
gives the rover's first map. The lander's bridge has stored the version of the second, which no node has, and so publishes no map.
--control: no second map was written.
"""

import shutil
import subprocess

import lab
from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

lander, rover = both = robots(2, [{"name": "/map", "type": "map.coarse"}])
lander.start_bridge()
maps = (program := lander.program()).subscriber("/n1/map", latched=True, depth=1)
rover.put("map.coarse", "/map", "first")
need(lambda: maps.got, "the first map arrives")
for robot in both:
    robot.node.stop()
for robot in both:
    shutil.copytree(robot.node.dir / "log", lab.FOLDER / robot.name)
    robot.node.start()
if not CONTROL:
    rover.put("map.coarse", "/map", "second")
    need(lambda: "second" in maps.texts, "the second map arrives")

program.quit()
lander.stop_bridge()
for robot in both:
    robot.node.stop()
for robot in both:
    robot.node.wipe()
    shutil.copytree(lab.FOLDER / robot.name, robot.node.dir / "log")
    subprocess.run([lab.RILLE, "restored", robot.node.dir], check=True, capture_output=True)
    robot.node.start()
read = lambda: lander.node.call("get", "map.coarse", "/map").stdout
need(read, "the lander answers reads", 60)
lander.start_bridge()
maps = lander.program().subscriber("/n1/map", latched=True, depth=1)
holds = until(lambda: maps.got, 45)
verdict(
    holds,
    f"the node has {lander.stored('map.coarse', '/map')}, and a new subscriber got {maps.texts}; log: {lander.warnings()!r}",
)
