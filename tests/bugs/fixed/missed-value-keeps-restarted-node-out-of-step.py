"""No disk fails. The team misses one time-sensitive value of a rover, hears the next, and the rover then goes to sleep.

A teammate that restarts has every value of its only neighbour within a moment, but its reads never say `in_step`.
With --wiped the rover is back on an empty disk, so its return does not end it. With --control, the team has missed nothing. This script is model-written.
"""

# Variants: --wiped

import sys
import time

import rille

from lab import CONTROL, need, until, verdict
from record_lab import kind, team

radio, nodes = team(3, [kind("state", "latest", "time-sensitive", expiry="1h")])
rover, lander, base = nodes


def read(node) -> tuple:
    with rille.Client(node.dir) as client:
        scan = client.scan("state")
        return [record.key for record in scan], scan.in_step


radio.groups(nodes)
for node in nodes:
    node.start()
need(lambda: all(node.status().get("voting") for node in nodes), 60, "the nodes do not all vote")
with rille.Client(rover.dir) as client:
    need(
        lambda: client.wait_replicated(client.write("state", "drill", b"stowed"), timeout=30),
        1,
        "no confirmation",
    )
    radio.groups([lander, base])
    if not CONTROL:
        client.write("state", "lamp", b"on")
    time.sleep(3)
    # The rover is at the edge of the range, and does not hear the lander ask for what it has missed.
    radio.set([(lander, base)], one_way=[(rover, lander)])
    client.write("state", "mast", b"up")
need(lambda: "mast" in read(base)[0], 20, "the team did not hear the last value")
rover.stop()
radio.groups(nodes)
if "--wiped" in sys.argv:
    rover.wipe()
    rover.start()
time.sleep(3)
base.stop()
base.start()
need(lambda: read(base)[0] == read(lander)[0], 30, "the restarted node did not get the values")
holds = until(lambda: read(base)[1], 90, 1)
verdict(holds, f"keys and in_step: the restarted node {read(base)}, its neighbour {read(lander)}")
