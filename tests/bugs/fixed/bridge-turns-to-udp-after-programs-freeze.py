#!/usr/bin/env python3
"""The bridge gets what a ROS node with its QoS would, and turns to UDP only if it lacks the programs' /dev/shm (ros2.md).

A camera program is frozen for 25 s, and then works as before. Fast DDS does not tell its node's name again, so the bridge takes
it for unheard, and leaves shared memory for good. Over UDP it loses large best-effort messages.
--bridge: the bridge is frozen instead. --control: no freeze.
"""

import signal
import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

_, rover = robots(2, [{"name": "/image", "type": "map.fine", "qos": "best-effort"}])
rover.start_bridge()
images = (camera := rover.program()).publisher("/image", reliable=False, depth=5)
need(lambda: images.matched, "the camera finds the bridge")
time.sleep(5)


def saved(tag: str) -> int:
    for _ in range(40):
        images.write(tag, 450_000)
        time.sleep(0.15)
    time.sleep(1)
    return rover.stored("map.fine", "/image").count(tag)


before = saved("before")
if not CONTROL:
    frozen = rover.bridge if "--bridge" in sys.argv else camera.process
    frozen.send_signal(signal.SIGSTOP)
    time.sleep(25)
    frozen.send_signal(signal.SIGCONT)
turned = until(lambda: "over UDP" in rover.warnings(), 25)
time.sleep(25 * turned)
verdict(
    not turned,
    f"of 40 images, {before} were saved before and {saved('after')} after; log: {rover.warnings()!r}",
)
