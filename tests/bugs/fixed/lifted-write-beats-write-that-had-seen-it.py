#!/usr/bin/env python3
"""With any clocks, a write beats every value of its key that its client has seen.

n2 is alone, and its clock is a minute ahead. A client writes and reads a key there, and then writes it on n1, with its floors. That is
replicated. Only then n0, which has no part in this, loses its disk. Then all meet.
--control: n0 keeps its disk.
"""

import time

from store_lab import CONTROL, Team, verdict

team = Team(3, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
team.skew["n2"] = 60
team.start(*team.names)
team.client("n0").write("plan", "route", b"first")
time.sleep(7)
team.groups(["n0", "n1"])
team.restart("n2")
rover, lander = team.client("n2"), team.client("n1")
rover.write("plan", "route", b"earlier")
time.sleep(10)
rover.get("plan", "route")
lander.restore_floors(rover.save_floors())
answer = lander.confirm(lander.write("plan", "route", b"later"), timeout=20)
time.sleep(3)
team.kill("n0")
if not CONTROL:
    team.wipe("n0")
team.start("n0")
time.sleep(8)
team.groups(team.names)
time.sleep(10)
values = [team.client(name).get("plan", "route").record.payload.decode() for name in team.names]
verdict(values == ["later"] * 3, f"the later write is {answer.name}; the nodes read {values}")
