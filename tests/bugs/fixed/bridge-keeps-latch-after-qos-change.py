#!/usr/bin/env python3
"""Of a bulk `latest` topic, a first or transient-local subscriber gets the newest message (ros2.md).

/map has `qos = "transient-local"` and two publishers. The robots are shut down, and the line is taken out of the bridge file. A new publisher
sends "new". Late subscribers on the lander get an old map of a publisher that is long gone, some of them after the new one.
--control: the line stays.
"""

import time

from connectors_lab import CONTROL, lab, need, robots, verdict

lander, rover = both = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
options = "--state", str(lab.FOLDER / "state")
rover.start_bridge(*options)
program = rover.program()
for text in "old-1", "old-2":
    program.publisher("/map", latched=True, depth=1).write(text)
need(lambda: len(lander.node.call("scan", "map.coarse").stdout.splitlines()) == 2, "both maps arrive")
rover.stop_bridge()
program.quit()

for robot in both:
    if not CONTROL:
        robot.file.write_text(robot.file.read_text().replace('qos = "transient-local"', ""))
    robot.start_bridge(*options)
source = rover.program().publisher("/map", latched=True, depth=1)
need(lambda: source.matched, "the publisher finds the bridge")
time.sleep(2)
source.write("new")
need(lambda: lander.stored("map.coarse", "/map") == ["new"], "the new map arrives")
time.sleep(4)
heard = []
for _ in range(6):
    heard.append(lander.program().subscriber("/n1/map", latched=True))
    need(lambda: "new" in heard[-1].texts, "a subscriber gets the new map")
time.sleep(2)
verdict(all(it.texts == ["new"] for it in heard), f"late subscribers got {[it.texts for it in heard]}")
