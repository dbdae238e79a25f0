#!/usr/bin/env python3
"""`rille delete` withdraws a bulk `latest` message (ros2.md), and deleted values do not come back (api.md).

The rover's planner latches "wrong" on /plan, and another program has latched "other" before. The operator deletes the key of "wrong", and
stops the planner. When the other program ends too, the bridge writes "wrong" again: the lander's subscribers get it, and it stays for good.
--control: the two programs end in the other order.
"""

import time

from clients_lab import CONTROL, robots
from connectors_lab import need, verdict

lander, rover = robots(2, [{"name": "/plan", "type": "map.coarse", "qos": "transient-local"}])
lander.start_bridge(), rover.start_bridge()
stored = lambda: lander.stored("map.coarse", "/plan") + lander.stored("map.coarse", "/plan#1")
programs = [rover.program(), rover.program()]
for program, text in zip(programs, ["other", "wrong"]):
    program.publisher("/plan", latched=True, depth=1).write(text)
    need(lambda: text in stored(), f"the lander has {text}")
assert rover.node.call("delete", "map.coarse", "/plan#1").returncode == 0
need(lambda: stored() == ["other"], "the deletion arrives")
for program in programs if CONTROL else programs[::-1]:
    program.quit()
    time.sleep(4)
late = lander.program().subscriber("/n1/plan", latched=True)
need(lambda: late.matched, "a late subscriber finds the bridge")
time.sleep(4)
verdict(
    "wrong" not in late.texts + stored(),
    f"a late subscriber got {late.texts}, and the lander's node has {stored()}",
)
