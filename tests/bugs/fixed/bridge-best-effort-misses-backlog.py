#!/usr/bin/env python3
"""From ros2.md: with `subscribers`, a backlog is "published as soon as each has found the bridge".

Five messages wait in the node, and then a best-effort subscriber starts. That is done five times. Expected: each gets some of its five.
With --control the file gives no `subscribers`. Shown on Fast DDS.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding", **({} if CONTROL else {"subscribers": 1})}])
lander.start_bridge()
counts = []
for turn in range(5):
    for number in range(5):
        rover.put("finding", "/notes", number)
    need(lambda: len(lander.stored("finding", "/notes")) == 5 * turn + 5, "the node has the messages")
    heard = lander.program().subscriber("/n1/notes", reliable=False)
    need(lambda: heard.matched, "discovery")
    until(lambda: len(heard.got) == 5, 7)
    counts.append(len(heard.got))
    heard.program.quit()
    time.sleep(1)
verdict(
    all(counts),
    f"{DDS}: of five waiting messages, the subscribers got {counts}; the bridge logged {lander.warnings()!r}",
)
