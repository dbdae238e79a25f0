"""A warning reaches each neighbour within 500 ms on links with a delay under 150 ms (P6).

Team Kestrel on 1 Mbps with 10% loss and a backlog. The delay of every link steps from nothing to 100 ms, four times.
Some of the warnings of the next three seconds are late.

--control: the delay is there all the time.
"""

import os
import random
import time

from radios_lab import CONTROL, MESH, Air, background, need, now, verdict, wait

air = Air("lander-a", "lander-b", *(f"rover-{n}" for n in range(1, 7)))
air.add("wlan0")
nodes = air.init(MESH)
air.set("wlan0", loss=0.1, delay=0.1 * CONTROL)
seen = [node.start().watch("warning") for node in nodes]
need(wait(lambda: all(nodes[0].links().values()), 20), "the team does not meet")


def write(node, kind, gap):
    while True:
        start = now()
        node.write(kind)
        time.sleep(max(0, start + gap() - now()))


for node in nodes[2:]:
    node.client.write_batch([("map.fine", "", os.urandom(10_000)) for _ in range(150)])
    background(write, node, "pose", lambda: 0.1)
    background(write, node, "warning", lambda: random.expovariate(2))
steps = []
for _ in range(4):
    air.set("wlan0", delay=0.1 * CONTROL)
    time.sleep(9)
    air.set("wlan0", delay=0.1)
    steps.append(now())
    time.sleep(5)
delays = [it[3] - it[2] for got in seen for it in got if any(0 < it[2] - step < 3 for step in steps)]
need(len(delays) > 500, "too few warnings")
late = sum(delay > 0.5 for delay in delays)
verdict(late <= 2, f"{late} of {len(delays)} warnings are late, the slowest taking {max(delays):.2f} s")
