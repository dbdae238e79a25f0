"""From ros2.md: "A publisher's first message waits for up to 15 s until volatile subscribers have found its writer",
and the bridge's publishers suit "subscribers of either kind".

A rover has written one map on each of 20 bulk `latest` topics. Each has one best-effort subscriber on the lander. Ten
start before the bridge, and ten after it. There is no fault. Expected: each gets its map within 20 s.
With --latched the subscribers are transient-local. With --control they are reliable.
"""
# Variants: --latched

import sys
import time

from connectors_lab import CONTROL, DDS, need, robots, until, verdict

topics, qos = (
    [f"/map{number}" for number in range(20)],
    {"reliable": CONTROL, "latched": "--latched" in sys.argv},
)
lander, rover = robots(2, [{"name": topic, "type": "map.coarse"} for topic in topics])
for topic in topics:
    rover.put("map.coarse", topic, "map")
need(lambda: all(lander.stored("map.coarse", topic) for topic in topics), "the node has the maps")
early = [lander.program().subscriber("/n1" + topic, **qos) for topic in topics[:10]]
time.sleep(3)
lander.start_bridge()
time.sleep(5)
late = [lander.program().subscriber("/n1" + topic, **qos) for topic in topics[10:]]
need(lambda: all(it.matched for it in early + late), "discovery")
holds = until(lambda: all(it.got for it in early + late), 20)
verdict(
    holds,
    f"{DDS}: those that started before the bridge got {[it.texts for it in early]}, the later ones "
    f"{[it.texts for it in late]}; the bridge logged {lander.warnings()!r}",
)
