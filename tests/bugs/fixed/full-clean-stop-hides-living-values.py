"""A full node is stopped cleanly. Back behind a teammate, with room again, it gives none of a type's living values.

--control: it is not full.
"""

import os
import time

import rille

import store_lab as lab

TYPES = {
    "state": {"policy": "latest", "urgency": "time-sensitive", "expiry": "1h"},
    "finding": {"policy": "all", "urgency": "mission-critical"},
}
team = lab.Team(3, TYPES, rate=10_000_000, budget=4 * lab.MIB)
team.start(*team.names)
n0, n1, n2 = map(team.client, team.names)


def write(prefix):
    for number in range(10):
        n0.write("state", f"{prefix}{number}", b"x")
    time.sleep(2)


time.sleep(5)
write("early")
team.groups(["n0", "n2"])
for size in () if lab.CONTROL else (50_000, 2000, 10):
    try:
        while True:
            n2.write("finding", "", os.urandom(size))
    except rille.DiskFull:
        pass
write("full")
team.stop("n2")
team.groups(["n0", "n1"], ["n1", "n2"])
time.sleep(3)
write("away")
time.sleep(3)
team.start("n2")
time.sleep(25)
n2.write("finding", "", os.urandom(50_000))
if len(list(n1.scan("state"))) != 30:
    lab.give_up("the teammate lacks values")
given, each = len(list(n2.scan("state"))), len(list(n2.scan("state", each_origin=True)))
lab.verdict(
    given == each == 30,
    f"of its neighbour's 30 living values, n2's scan gives {given}, and {each} with each_origin",
)
