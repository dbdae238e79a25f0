#!/usr/bin/env python3
"""`all` records come in their origin's order, and those from before a disk fault "come first, as far as the node has them or its
neighbours are sending them" (promises.md, After one disk fault).

n0 writes 20 alerts that live for 15 minutes, and n1 confirms them. n0 loses its disk, and n1 refills it. n0 writes 20 more, and both
nodes give all 40. Only then n2 comes into range of both, with an open subscription. It must get them in order.

--control: n0 only crashes.
--bulk: the type is not time-sensitive, which passes too.
"""

import random
import sys
import time

import record_lab as lab
from lab import drain, need

urgency = dict(urgency="key") if "--bulk" in sys.argv else dict(urgency="time-sensitive", expiry="900s")
radio, nodes = lab.team(3, [lab.kind("alert", "all", **urgency)])
import rille


def write(numbers):
    for number in numbers:
        receipt = writer.write("alert", str(number), random.randbytes(200))
        time.sleep(0.03)
    assert writer.wait_received(receipt, "n1", timeout=30)


def numbers(events):
    return [int(event.key) for event in events if isinstance(event, rille.Record)]


n0, n1, n2 = nodes
radio.groups(nodes)
writer, holder, reader = (rille.Client(node.start().dir) for node in nodes)
need(lambda: all(node.status()["voting"] for node in nodes), 20, "the team has not met")
radio.groups([n0, n1])
write(range(20))
n0.kill()
if not lab.CONTROL:
    n0.wipe()
n0.start()
need(lambda: len(numbers(writer.subscribe("alert", follow=False))) == 20, 30, "n0 has not been refilled")
time.sleep(5)
write(range(20, 40))
assert all(numbers(client.subscribe("alert", follow=False)) == [*range(40)] for client in (writer, holder))
time.sleep(5)

alerts = reader.subscribe("alert")
radio.groups(nodes)
got = numbers(drain(alerts, 8))
lab.verdict(got == [*range(40)], f"n2 gets {got}")
