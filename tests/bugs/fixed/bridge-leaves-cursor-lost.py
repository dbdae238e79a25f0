#!/usr/bin/env python3
"""ros2.md, a lost disk of the node: "A running bridge puts [the cursors] back".

A subscriber acknowledges five messages, and the bridge is restarted. Later the node gets a blank disk and is refilled, while the bridge runs on. Then the
subscriber is restarted. Expected: it gets only the sixth message. `--afterwards`: the bridge is restarted 3 s after the refill instead. `--control` keeps the disk.
"""
# Variants: --afterwards

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", "subscribers": 1}])
state = ("--state", f"{lander.node.dir}.state")


def restart_bridge() -> None:
    lander.stop_bridge(), lander.start_bridge(*state)
    time.sleep(6)


lander.start_bridge(*state)
first = lander.program().subscriber("/n1/notes")
for number in range(5):
    rover.put("finding", "/notes", number)
need(lambda: len(first.got) == 5, "the first messages arrive")
time.sleep(2)
"--afterwards" in sys.argv or restart_bridge()
lander.node.kill()
CONTROL or lander.node.wipe()
lander.node.start()
need(lambda: len(lander.stored("finding", "/notes")) == 5, "the node is refilled")
time.sleep(3)
cursors = lander.node.json("status")["cursors"]
"--afterwards" in sys.argv and restart_bridge()
first.program.quit()
time.sleep(1)
rover.put("finding", "/notes", 5)
time.sleep(2)
second = lander.program().subscriber("/n1/notes")
need(lambda: "5" in second.texts, "the last message arrives")
verdict(
    first.texts + second.texts == list("012345"),
    f"{DDS}: the refilled node had the cursors {cursors}; the first run got {' '.join(first.texts)}, and the second {' '.join(second.texts)}",
)
