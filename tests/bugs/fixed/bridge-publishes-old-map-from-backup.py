#!/usr/bin/env python3
"""`latest` values never regress (P4), and a node gives none from a disk that it knows to be behind.

A ROS program on the lander has had the rover's second map. The lander's bridge and node are stopped, the log is put back from a backup, and both
start while the rover is away. `rille get` says that the node is catching up, but the bridge gives the program the first map.
--control: the bridge runs on, and so keeps its floors.
"""

import subprocess
import time

import lab
from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}])
node, backup = lander.node, lab.FOLDER / "backup"
lander.start_bridge()
maps = lander.program().subscriber("/n1/map", latched=True, depth=1)
rover.put("map.coarse", "/map", "first")
need(lambda: maps.got, "the first map arrives")
node.stop()
subprocess.run(["cp", "-a", node.dir / "log", backup], check=True)
node.start()
rover.put("map.coarse", "/map", "second")
need(lambda: "second" in maps.texts, "the second map arrives")
rover.node.stop()

CONTROL or lander.stop_bridge()
node.stop()
node.wipe()
subprocess.run(["cp", "-a", backup, node.dir / "log"], check=True)
node.start()
CONTROL or lander.start_bridge()
time.sleep(10)
read = node.call("get", "map.coarse", "/map").stderr.decode()[:60]
rover.node.start()
late = lander.program().subscriber("/n1/map", latched=True, depth=1)
holds = until(lambda: "second" in late.texts, 30) and maps.texts == sorted(maps.texts)
verdict(holds, f"the program got {maps.texts}, while `rille get` said {read!r}; a later one got {late.texts}")
