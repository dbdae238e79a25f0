#!/usr/bin/env python3
"""`all` records reach every application once links allow. With `hops`, the nodes within that range get them.

n0 reaches only n1. n1 to n4 all hear each other, so n2, n3 and n4 are two hops from n0. The type has `hops = 2`. No node ever stops.
n0 writes 300 alerts of 40 bytes, ten a second, which live for ten minutes, while the links lose 10% of their frames.
Then all links are perfect, and it writes ten more. Everybody must get all 310.

--control: the type has no `hops`. The loss is the same.
"""

import random
import time

import record_lab as lab

radio, nodes = lab.team(
    5, [lab.kind("alert", "all", "time-sensitive", expiry="600s", **({} if lab.CONTROL else {"hops": 2}))]
)
import rille


def alerts(node):
    with rille.Client(node.dir) as client:
        return [isinstance(event, rille.Record) for event in client.subscribe("alert", follow=False)]


LINKS = [(0, 1), *((a, b) for a in range(1, 5) for b in range(1, a))]
radio.set(LINKS)
writer = [rille.Client(node.start().dir) for node in nodes][0]
time.sleep(3)
for number in range(310):
    radio.set(LINKS, 90 if number < 300 else 100)
    writer.write("alert", "", random.randbytes(40))
    time.sleep(0.1)

healed = time.monotonic()
lab.until(lambda: all(sum(alerts(node)) == 310 for node in nodes), 60, 1)
assert sum(alerts(nodes[1])) == 310 and all(peer["link"] == "up" for peer in nodes[1].status()["peers"])
got = [alerts(node) for node in nodes[2:]]
print("status names:", [problem for node in nodes for problem in node.status()["problems"]])
lab.verdict(
    all(sum(events) == 310 for events in got),
    f"after {time.monotonic() - healed:.0f} s of perfect links n1 has all 310 alerts, "
    f"and its neighbours n2 to n4 have {[sum(events) for events in got]}, with {sum(events.count(False) for events in got)} gaps",
)
