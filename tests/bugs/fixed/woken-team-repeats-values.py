#!/usr/bin/env python3
"""A team that wakes sends each living value about once, and not once for each voter.

One of eight voters writes 500 values that live for an hour, and all get them. All are stopped and started again.
Expected: until all are in step, the radio carries less than three times the values' bytes.
--control: only the writer is restarted.
"""

import os
import time

import record_lab as lab
from lab import need

COUNT, SIZE = 500, 200
radio, nodes = lab.team(8, [lab.kind("hazard", "latest", "time-sensitive", expiry="1h")])
import rille


def has_all(client: rille.Client) -> bool:
    scan = client.scan("hazard")
    return sum(1 for _ in scan) == COUNT and scan.in_step


radio.groups(nodes)
clients = [rille.Client(node.start().dir) for node in nodes]
need(lambda: all(node.status()["voting"] for node in nodes), 30, "the team has not met")
for number in range(COUNT):
    clients[0].write("hazard", str(number), os.urandom(SIZE))
    time.sleep(0.02)
need(lambda: all(map(has_all, clients)), 30, "the values have not come")
time.sleep(2)

sleepers = nodes[:1] if lab.CONTROL else nodes
for node in sleepers:
    node.stop()
before = radio.shared.sent_bytes
for node in sleepers:
    node.launch()
need(lambda: all(map(has_all, clients)), 90, "the team is not in step")
times = (radio.shared.sent_bytes - before) / (COUNT * SIZE)
lab.verdict(times < 3, f"the radio has carried {times:.1f} times the values' bytes")
