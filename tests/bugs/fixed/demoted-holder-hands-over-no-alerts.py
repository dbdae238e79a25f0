#!/usr/bin/env python3
"""A replicated write survives the loss of any one disk. A node that becomes an observer hands over first (roles.md).

n0 writes 20 alerts that live for an hour, and n1 confirms them. n2 comes into range later, and gets them too.
n1 becomes an observer, stays connected for 20 s, and is switched off. n0 and n2 are stopped, and n0 starts on an empty disk.
The two must have the alerts.

--control: n0 keeps its disk.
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

clients[0].change_team(roles={"n1": "observer"}, timeout=30)
time.sleep(20)
assert nodes[1].status()["role"] == "observer" and not nodes[1].status()["problems"]
for node in nodes:
    node.stop()
del nodes[1], clients[1]
if not lab.CONTROL:
    nodes[0].wipe()
for node in nodes:
    node.start()
lab.until(lambda: counts() == [20] * 2, 20, 1)
lab.verdict(counts() == [20] * 2, f"of 20 confirmed alerts, the voters give {counts()}")
