#!/usr/bin/env python3
"""A transient-local subscriber gets the last message of each publisher (ros2.md), and after a disk fault writes go on.

A rover has two latched publishers of /tf_static, "camera" and "lidar". Lidar's message is saved while the lander is off. The
rover's node then loses its disk, and the team meets and is in step again. Camera ends, so the bridge moves lidar's message to the
topic's first key. That reads the old key, with a floor that the lost disk took along, and gets CatchingUp for ever.
Two new publishers, "arm" and "mast", then publish. Their messages never reach the node, let alone the lander.
--control: the node restarts with its disk.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

lander, rover = robots(2, [{"name": "/tf_static", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()


def latch(text: str):
    program = rover.program()
    program.publisher("/tf_static", latched=True, depth=1).write(text)
    return program


camera = latch("camera")
need(lambda: lander.stored("map.coarse", "/tf_static") == ["camera"], "the first message arrives")
lander.node.kill()
latch("lidar")
need(lambda: rover.stored("map.coarse", "/tf_static#1") == ["lidar"], "the second message is saved")
time.sleep(1)
rover.node.kill()
if not CONTROL:
    rover.node.wipe()
rover.node.start(), lander.node.start()
need(
    lambda: rover.node.call("get", "map.coarse", "/tf_static").returncode == 0,
    "the node answers reads again",
    60,
)
need(lambda: all(it.node.json("status").get("in_step") for it in (rover, lander)), "the nodes are in step")
time.sleep(6)

camera.quit()
time.sleep(3)
latch("arm"), latch("mast")
heard = lander.program().subscriber("/n1/tf_static", latched=True)
until(lambda: {"arm", "mast"} <= set(heard.texts), 60)
print(rover.warnings(), end="")
count = len({"arm", "mast"} & set(heard.texts))
verdict(
    count == 2, f"{count} of 2 later messages arrived within 60 s; the lander's subscriber has {heard.texts}"
)
