#!/usr/bin/env python3
"""A replicated write survives the loss of any one disk, and teammates refill a node with its own old records too.

n0 writes 20 alerts that live for an hour, and n1 confirms them. n2 comes into range later, and gets them too.
n0 loses its disk, and is refilled: it gives all 20 again,
no node owes anything or names a problem, and the whole team stays connected for 20 s. Only then n1 loses its disk, and
is refilled in the same way. Then the team's nodes are stopped cleanly and started again. The alerts must still be there.

--control: n1 only crashes.
--holder-first: n1 loses its disk before n0.
--bulk: the type is not time-sensitive, which passes too.
"""

import sys
import time

import record_lab as lab
from lab import need

urgency = dict(urgency="key") if "--bulk" in sys.argv else dict(urgency="time-sensitive", expiry="1h")
radio, nodes = lab.team(3, [lab.kind("alert", "all", **urgency)])
import rille


def counts():
    return [
        sum(isinstance(event, rille.Record) for event in client.subscribe("alert", follow=False))
        for client in clients
    ]


def is_sound(node):
    status = node.status()
    owed = sum(sum(peer["owed_bytes"].values()) for peer in status["peers"])
    return status["voting"] and not (status["catching_up"] or status["problems"] or owed)


radio.groups(nodes)
clients = [rille.Client(node.start().dir) for node in nodes]
need(lambda: all(map(is_sound, nodes)), 20, "the team has not met")
radio.groups(nodes[:2])
for number in range(20):
    receipt = clients[0].write("alert", str(number), b"rockfall")
assert clients[0].wait_received(receipt, "n1", timeout=30)
time.sleep(3)
radio.groups(nodes)
need(lambda: counts() == [20] * 3, 20, "n2 has not got the alerts")

for node in nodes[1::-1] if "--holder-first" in sys.argv else nodes[:2]:
    node.kill()
    if not (lab.CONTROL and node is nodes[1]):
        node.wipe()
    node.start()
    need(lambda: counts() == [20] * 3 and all(map(is_sound, nodes)), 60, f"{node.name} has not been refilled")
    time.sleep(20)

for node in nodes:
    node.stop()
for node in nodes:
    node.start()
lab.until(lambda: counts() == [20] * 3, 20, 1)
lab.verdict(counts() == [20] * 3, f"of 20 confirmed alerts, the nodes give {counts()}")
