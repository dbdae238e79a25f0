#!/usr/bin/env python3
"""A subscriber must not end on a message that the topic has replaced (ros2.md), and clocks need not agree (deployment.md).

Both robots publish the transient-local /map, and the lander's node has a clock that is a minute ahead. On the rover, A publishes "old", and
B "new" three seconds later. A subscriber that then starts on the lander gets "new", and after it "old". There is no fault.
--restart: the subscriber is there all along, and the lander's bridge restarts. --control: the clocks agree.
"""
# Variants: --restart --kilted

import sys
import time

import lab
from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

RESTART = "--restart" in sys.argv
lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
lander.node.stop()
lander.node.start("env", *(f"{name}={value}" for name, value in lab.skewed(0 if CONTROL else 60).items()))
lander.start_bridge(), rover.start_bridge()
subscribe = lambda: lander.program().subscriber("/n1/map", latched=True)
heard = subscribe() if RESTART else None
own, a, b = (it.program().publisher("/map", latched=True, depth=1) for it in (lander, rover, rover))
for publisher, text in (own, "lander"), (a, "old"), (b, "new"):
    publisher.write(text)
    need(
        lambda: all(
            text in it.stored("map.coarse", key)
            for it in (lander, rover)
            for key in ["/map#1" if publisher is b else "/map"]
        ),
        f"{text} is saved",
    )
    time.sleep(3)
if RESTART:
    lander.stop_bridge(), lander.start_bridge()
heard = heard or subscribe()
need(lambda: len(heard.got) >= 2 + 2 * RESTART, "both messages arrive")
time.sleep(3)
verdict(heard.texts[-1] == "new", f"the subscriber got {' '.join(heard.texts)}")
