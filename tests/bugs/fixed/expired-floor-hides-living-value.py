#!/usr/bin/env python3
"""A client has read a value of a rover whose clock is a minute ahead. Long after that has expired, it gets none of another rover's fresh ones.

--control: the clocks agree.
"""

import sys
import time

import rille

import store_lab as lab

team = lab.Team(3, {"sighting": {"policy": "latest", "urgency": "time-sensitive", "expiry": "2s"}})
if "--control" not in sys.argv:
    team.skew["n0"] = 60
team.start(*team.names)
n0, n1, reader = (rille.Client(team.dir(name)) for name in team.names)
time.sleep(6)
team.groups(["n0", "n2"])
time.sleep(1)
n0.wait_received(n0.write("sighting", "boulder", b"old"), "n2", timeout=5)
if not reader.get("sighting", "boulder").record:
    lab.give_up("the first value is missing")
time.sleep(8)
team.groups(["n1", "n2"])
time.sleep(4)
hidden, shown = [], 0
for _ in range(20):
    n1.write("sighting", "boulder", b"fresh")
    time.sleep(0.5)
    with rille.Client(team.dir("n2")) as other:
        if other.get("sighting", "boulder").record:
            shown += 1
            hidden += [value for value in [reader.get("sighting", "boulder")] if not value.record]
if shown < 10:
    lab.give_up(f"only {shown} values arrived")
lab.verdict(len(hidden) <= 2, f"{len(hidden)} of {shown} living values were hidden: {hidden[-1:]}")
