"""A `latest` topic never goes back to an older message.

A transient-local publisher with ROS's default depth of 10 has published maps 0 to 9 of 2 MB, and a subscriber of the
teammate's node has map 9. The publisher's bridge is stopped with SIGTERM and started again, up to six times. Nothing
more is published. Expected: the subscriber gets no further map. With --control the bridge is not restarted.
Shown on Cyclone DDS, where a history comes bit by bit.
"""

import threading
import time

import rille

from connectors_lab import CONTROL, DDS, need, robots, text_of, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse", "qos": "transient-local"}])
rover.start_bridge()
chart, maps = rover.program().publisher("/map", latched=True, depth=10), []
events = rille.Client(lander.node.dir).subscribe("map.coarse")
threading.Thread(
    target=lambda: [maps.append(int(text_of(it.payload))) for it in events if it.key == "/map"], daemon=True
).start()
need(lambda: chart.matched, "discovery")
for number in range(10):
    chart.write(number, 2_000_000)
    time.sleep(1)
need(lambda: 9 in maps, "the last map arrives")
for turn in range(6):
    if not CONTROL:
        rover.stop_bridge()
        rover.start_bridge()
    time.sleep(8)
    if maps != sorted(maps):
        break
verdict(
    maps == sorted(set(maps)),
    f"{DDS}: maps 0-9 were published in order; after {turn + 1} rounds the teammate's subscriber has got {maps}",
)
