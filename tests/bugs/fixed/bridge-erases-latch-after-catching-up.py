#!/usr/bin/env python3
"""A late subscriber gets the message of each publisher that is there; `rille restored` is always safe.

Two programs publish on /tf_static, and both messages are replicated. The node is stopped for `rille restored` (or, with --wipe, gets a
blank disk), and it and its bridge start out of range. After the teammate is back, the first program ends. Expected: a late subscriber
gets the message of the second, which still runs. With --control the node is only restarted.
"""
# Variants: --wipe

import subprocess
import sys
import time

import lab
from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/tf_static", "type": "map.coarse", "qos": "transient-local"}])
state = ["--state", str(lab.FOLDER / "state")]
lander.start_bridge(*state), rover.start_bridge(*state)
heard, publishers = lander.program().subscriber("/n1/tf_static", latched=True), []
for text in ("camera", "lidar"):
    publishers.append(rover.program().publisher("/tf_static", latched=True, depth=1))
    publishers[-1].write(text)
    need(lambda: text in heard.texts, "the message arrives")
heard.program.quit()
rover.stop_bridge()
for robot in (lander, rover):
    robot.node.process.terminate(), robot.node.process.wait()
if "--wipe" in sys.argv and not CONTROL:
    rover.node.wipe()
elif not CONTROL:
    subprocess.run([lab.RILLE, "restored", rover.node.dir], check=True, capture_output=True)
rover.node.start(), rover.start_bridge(*state)
time.sleep(5)
lander.node.start()
need(lambda: rover.node.json("status").get("in_step"), "the nodes meet")
time.sleep(3)
publishers[0].program.quit()
time.sleep(5)
late = lander.program().subscriber("/n1/tf_static", latched=True)
until(lambda: late.got, 10)
verdict(
    late.texts == ["lidar"],
    f"{DDS}: the late subscriber got {late.texts}; the bridge logged {rover.warnings()!r}",
)
