#!/usr/bin/env python3
"""A bulk `latest` topic carries "the newest message".

Two programs publish on /map, "old" and a quarter of a second later "new", while the bridge is stopped for half a second.
Expected, in each of 20 rounds: the node ends with "new". With --control the bridge is not stopped.
"""

import signal
import time

import rille

from connectors_lab import CONTROL, DDS, need, robots, text_of, until, verdict

lander, rover = robots(2, [{"name": "/map", "type": "map.coarse"}])
rover.start_bridge()
client, publishers, wrong = (
    rille.Client(rover.node.dir),
    [rover.program().publisher("/map", depth=1) for _ in "ab"],
    0,
)
need(lambda: all(publisher.matched for publisher in publishers), "discovery")
time.sleep(1)
for turn in range(20):
    if not CONTROL:
        rover.bridge.send_signal(signal.SIGSTOP)
    for publisher, text in ((publishers[turn % 2], f"old-{turn}"), (publishers[1 - turn % 2], f"new-{turn}")):
        publisher.write(text)
        need(lambda: text in publisher.wrote, "the message is published")
        time.sleep(0.25)
    rover.bridge.send_signal(signal.SIGCONT)
    time.sleep(1.5)
    value = lambda: (record := client.get("map.coarse", "/map").record) and text_of(record.payload)
    wrong += not until(lambda: value() == f"new-{turn}", 15)
verdict(not wrong, f"{DDS}: in {wrong} of 20 rounds the older message won")
