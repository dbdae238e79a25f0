#!/usr/bin/env python3
"""A transient-local subscriber gets the newest message, and after a restart a topic waits up to 20 s for its former subscribers (ros2.md).

Four publishers have latched 0 to 3 on each of the rover's topics, and the lander's two programs have had them. The lander's bridge restarts while
the transient-local program is paused for 6 s. That one then gets the messages in any order, and stays with an older one.
--control: the other program, which is volatile, is not there.
"""

import signal
import time

from clients_lab import CONTROL, robots
from connectors_lab import need, until, verdict

TOPICS = [f"/map{number}" for number in range(6)]
lander, rover = robots(2, [{"name": it, "type": "map.coarse", "qos": "transient-local"} for it in TOPICS])
lander.start_bridge(), rover.start_bridge()
planner, viewer, mapper = lander.program(udp=True), lander.program(), rover.program()
subscribers = [planner.subscriber(f"/n1{it}", latched=True) for it in TOPICS]
CONTROL or [viewer.subscriber(f"/n1{it}") for it in TOPICS]
for number in range(4):
    [mapper.publisher(it, latched=True, depth=1).write(number) for it in TOPICS]
    need(lambda: all(it.texts[-1:] == [str(number)] for it in subscribers), "the messages arrive")
time.sleep(1)
lander.stop_bridge()
planner.signal(signal.SIGSTOP), lander.start_bridge(), time.sleep(6), planner.signal(signal.SIGCONT)
until(lambda: all(len(it.got) >= 8 for it in subscribers), 15), time.sleep(4)
verdict(
    all(it.texts[-1] == "3" for it in subscribers),
    f"the subscribers got {[''.join(it.texts) for it in subscribers]}",
)
