#!/usr/bin/env python3
"""n2 runs once with its clock a day ahead, and writes nothing. With all clocks right again, an earlier time-sensitive write of n0 beats n1's, 15 s later.

--control: n2's clock is always right.
"""

import sys
import time

import rille

import store_lab as lab

TS = {"policy": "latest", "urgency": "time-sensitive"}
team = lab.Team(3, {"pose": {**TS, "expiry": "2s"}, "gate": {**TS, "expiry": "1h"}})
if "--control" not in sys.argv:
    team.skew["n2"] = 86_400
team.start(*team.names)
n0, n1, n2 = (rille.Client(team.dir(name)) for name in team.names)
time.sleep(7)
team.stop("n2")
team.skew.clear()
team.start("n2")
time.sleep(8)
for name in ("n0", "n1"):
    if not n2.wait_received(n2.write("pose", "n2", b"here"), name, timeout=10):
        lab.give_up("the pose does not arrive")
time.sleep(10)
team.groups()
for _ in range(10):
    n0.write("pose", "n0", b"here")
    time.sleep(0.1)
first = n0.write("gate", "north", b"open")
time.sleep(15)
second = n1.write("gate", "north", b"closed")
team.groups(team.names)
time.sleep(8)
values = [client.get("gate", "north").record.payload for client in (n0, n1, n2)]
lab.verdict(
    set(values) == {b"closed"},
    f"the nodes give {values}; the later version is {second.version - first.version:+d}",
)
