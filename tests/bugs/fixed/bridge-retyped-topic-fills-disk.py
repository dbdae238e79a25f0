#!/usr/bin/env python3
"""The bridge keeps the node from pruning only for --patience.

A topic is moved from the type map.fine to map.medium in the bridge file. A program then writes 20 MB of map.fine, which the teammate
acknowledges, on a budget of 8 MiB. Expected: all is accepted, once the bridge's advice is followed.
With --control the bridge is restarted with the same file.
"""

import os
import time

import rille

from connectors_lab import CONTROL, need, now, robots, until, verdict

both = lander, rover = robots(2, [{"name": "/tiles", "type": "map.fine"}], 20_000_000)
for robot in both:
    robot.node.process.terminate(), robot.node.process.wait()
    file = robot.node.dir / "team.toml"
    file.write_text(file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "8 MiB"'))
    robot.node.start()
lander.start_bridge("--patience", "1s")
need(lambda: "lacks subscribers" in lander.warnings(), "the bridge runs")
lander.stop_bridge()
if not CONTROL:
    lander.file.write_text(lander.file.read_text().replace("map.fine", "map.medium"))
    lander.start_bridge("--patience", "1s")
    if until(lambda: lander.bridge.poll() is not None, 20):
        need(lambda: "--delete-cursor ros2:/tiles" in lander.warnings(), "the refusal names the way out")
        rille.Client(lander.node.dir).delete_cursor("ros2:/tiles")
    else:
        lander.stop_bridge()
lander.start_bridge("--patience", "1s")
client, written, refusal, moved = rille.Client(lander.node.dir), 0, "", now()
while written < 100 and now() < moved + 20:
    try:
        client.wait_replicated(client.write("map.fine", "tile", os.urandom(200_000)), timeout=30)
        written, refusal, moved = written + 1, "", now()
    except rille.DiskFull as error:
        refusal = error
        time.sleep(0.3)
verdict(written == 100, f"{written} of 100 writes were accepted. {refusal}")
