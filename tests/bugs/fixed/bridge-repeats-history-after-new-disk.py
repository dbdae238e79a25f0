#!/usr/bin/env python3
"""Promised: "every message, once and in order"; a cursor "repeats only what was not acknowledged".

A subscriber acknowledges five messages. Its node gets a blank disk and is refilled, while the bridge runs on. Later the subscriber is
restarted. Expected: it gets only the sixth message. With --control the node keeps its disk. With --restart the bridge stops with the node.
"""
# Variants: --restart

import sys
import time

from connectors_lab import CONTROL, DDS, hear_five_notes, need, robots, verdict

RESTART = "--restart" in sys.argv
lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
lander.start_bridge()
first = hear_five_notes(lander, rover)
RESTART and lander.stop_bridge()
lander.node.kill()
if not CONTROL:
    lander.node.wipe()
lander.node.start()
RESTART and lander.start_bridge()
need(lambda: len(lander.stored("finding", "/notes")) == 5, "the node is refilled")
time.sleep(3)
first.program.quit()
time.sleep(1)
rover.put("finding", "/notes", 5)
time.sleep(2)
second = lander.program().subscriber("/n1/notes")
need(lambda: "5" in second.texts, "the last message arrives")
verdict(
    first.texts + second.texts == list("012345"),
    f"{DDS}: the first run got {' '.join(first.texts)}, and the second {' '.join(second.texts)}",
)
