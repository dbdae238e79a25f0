#!/usr/bin/env python3
"""`all` records reach every application once links allow, and relays pass time-sensitive records on.

n0 reaches only n1. n1, n2, n3 and n4 all hear each other, on a broadcast radio with the default rate and MTU. No node ever stops.
n0 writes 200 alerts of 1,800 bytes (the default limit is 2,048), five a second, which live for ten minutes. Meanwhile the
links lose 30% of their frames. Then all links are perfect, and n0 writes ten small alerts. n2, n3 and n4 must get all 210.

--control: the first alerts have 900 bytes, so that each is one part. The loss is the same.
"""

import os
import random
import time

import record_lab as lab

LARGE, LOSS = int(os.environ.get("RECORDS", 200)), int(os.environ.get("LOSS", 30))
radio, nodes = lab.team(5, [lab.kind("alert", "all", "time-sensitive", expiry="600s")])
import rille


def alerts(node):
    with rille.Client(node.dir) as client:
        return [isinstance(event, rille.Record) for event in client.subscribe("alert", follow=False)]


def write(size):
    while True:
        time.sleep(0.2)
        try:
            return writer.write("alert", "", random.randbytes(size))
        except rille.OverRate:
            pass


LINKS = [(0, 1), *((a, b) for a in range(1, 5) for b in range(1, a))]
radio.set(LINKS)
writer = [rille.Client(node.start().dir) for node in nodes][0]
time.sleep(3)
radio.set(LINKS, 100 - LOSS)
for _ in range(LARGE):
    write(900 if lab.CONTROL else 1800)
radio.set(LINKS)
for _ in range(10):
    write(40)

total, healed = LARGE + 10, time.monotonic()
lab.until(lambda: all(sum(alerts(node)) == total for node in nodes), 60, 1)
assert sum(alerts(nodes[1])) == total and all(peer["link"] == "up" for peer in nodes[1].status()["peers"])
got = [alerts(node) for node in nodes[2:]]
print("status names:", [problem for node in nodes for problem in node.status()["problems"]])
lab.verdict(
    all(sum(events) == total for events in got),
    f"after {time.monotonic() - healed:.0f} s of perfect links n1 has all {total} alerts, "
    f"and its neighbours n2 to n4 have {[sum(events) for events in got]}, with {sum(events.count(False) for events in got)} gaps",
)
