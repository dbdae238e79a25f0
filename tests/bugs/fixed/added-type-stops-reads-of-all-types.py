#!/usr/bin/env python3
"""Adding a type is safe one robot at a time, a disagreement stops only that type, and a node that wakes alone answers reads at once.

n0 gets a new disk, and the newest team file, which has one more `latest` type than its teammates' files. It meets the whole team for 15 s,
regains "map", and reads it with `in_step`. From then on, each time that it wakes alone, reads of "map" fail with CatchingUp, also of a value
that it has just written. And a teammate that wakes beside it is never `in_step` for "map".
--control: n0's file has no new type.
"""

import shutil
import time

import rille

from store_lab import CONTROL, Team, give_up, verdict

old = {"map": {"policy": "latest", "urgency": "key"}}
team = Team(3, old)
team.start(*team.names)
team.client("n1").write("map", "3/4", b"tile")
time.sleep(7)
team.stop("n0")
shutil.rmtree(team.dir("n0") / "log")
team.edit(["n0"], old if CONTROL else old | {"extra": {"policy": "latest", "urgency": "key"}})
team.start("n0")
time.sleep(15)
if not team.client("n0").get("map", "3/4").in_step:
    give_up("n0 has not regained the map")
refusals = 0
for wake in range(3):
    team.groups()
    team.restart("n0")
    time.sleep(5)
    try:
        print("alone:", team.client("n0").get("map", "3/4").record.payload)
    except rille.CatchingUp as error:
        print("alone:", error)
        refusals += 1
    team.groups(team.names)
    time.sleep(8)
team.groups(["n0", "n1"])
team.restart("n1")
time.sleep(15)
in_step = team.client("n1").get("map", "3/4").in_step
verdict(
    not refusals and in_step,
    f'reads of "map" were refused after {refusals} of 3 lone wakes; n1 beside n0 is in step: {in_step}',
)
