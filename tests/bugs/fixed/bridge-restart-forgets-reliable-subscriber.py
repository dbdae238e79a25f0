"""From ros2.md: with "only best-effort subscribers, after it had a reliable one", messages wait for a reliable one.

A reliable planner and a best-effort viewer subscribe. The planner is away, and four findings wait for it. The bridge
restarts in an orderly way. Expected: they still wait, and the planner gets them. With --control the bridge runs on.
"""

import time

from connectors_lab import CONTROL, DDS, need, robots, spans, verdict

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
lander.start_bridge()
first, viewer = (lander.program().subscriber("/n1/notes", reliable=it) for it in (True, False))
need(lambda: first.matched and viewer.matched, "discovery")
rover.put("finding", "/notes", 0)
need(lambda: first.got, "the first finding arrives")
time.sleep(1)
first.program.quit()
time.sleep(1)
for number in range(1, 5):
    rover.put("finding", "/notes", number)
need(lambda: len(lander.stored("finding", "/notes")) == 5, "they cross")
if not CONTROL:
    lander.stop_bridge(), lander.start_bridge()
time.sleep(8)
second = lander.program().subscriber("/n1/notes")
need(lambda: second.matched, "discovery")
time.sleep(1)
rover.put("finding", "/notes", 5)
need(lambda: "5" in second.texts, "the last finding arrives")
got = sorted({int(text) for text in first.texts + second.texts})
verdict(got == list(range(6)), f"{DDS}: 0-5 were saved; over its two lives the planner got {spans(got)}")
