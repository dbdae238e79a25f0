#!/usr/bin/env python3
"""A transient-local subscriber gets the newest message, and after a restart a topic waits up to 20 s for its former subscribers (ros2.md).

Four publishers have latched 0 to 3 on each of the rover's topics, and the lander's two programs have had them. The lander's bridge restarts while
the transient-local program is paused for 6 s. DDS then gives that one the messages in any order. Expected: it gets all, and ends on the newest.
--late: the bridge runs on, and the transient-local program is a new one.
--large: the older messages are large, and so take longer.
--control: the other program, which is volatile, is not there.
"""
# Variants: --large, --late --large

import signal
import sys
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

TOPICS = [f"/map{number}" for number in range(6)]
topics = [{"name": it, "type": "map.coarse", "qos": "transient-local"} for it in TOPICS]
lander, rover = robots(2, topics, 100_000_000 if "--large" in sys.argv else 1_000_000)
lander.start_bridge(), rover.start_bridge()
planner, viewer, mapper = lander.program(udp=True), lander.program(), rover.program()
subscribers = [planner.subscriber(f"/n1{it}", latched=True) for it in TOPICS]
CONTROL or [viewer.subscriber(f"/n1{it}") for it in TOPICS]
for number in range(4):
    padding = 400_000 if "--large" in sys.argv and number < 3 else 0
    [mapper.publisher(it, latched=True, depth=1).write(number, padding) for it in TOPICS]
    need(lambda: all(it.texts[-1:] == [str(number)] for it in subscribers), "the messages arrive")
time.sleep(1)
if "--late" in sys.argv:
    planner = lander.program()
    subscribers = [planner.subscriber(f"/n1{it}", latched=True) for it in TOPICS]
before = [0 if "--late" in sys.argv else len(it.got) for it in subscribers]
if "--late" not in sys.argv:
    lander.stop_bridge()
    planner.signal(signal.SIGSTOP), lander.start_bridge(), time.sleep(6), planner.signal(signal.SIGCONT)
news = lambda: ["".join(it.texts[count:]) for it, count in zip(subscribers, before)]
until(lambda: all(set(it) == set("0123") for it in news()), 15), time.sleep(4)
verdict(
    all(set(it) == set("0123") and it[-1] == "3" and len(it) <= 6 for it in news()),
    f"the subscribers got {news()}",
)
