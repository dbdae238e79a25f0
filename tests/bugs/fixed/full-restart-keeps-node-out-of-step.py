#!/usr/bin/env python3
"""A full node restarts and gets a living value through a relay. With room again, beside the origin, it is still not in step.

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
n0, n2 = team.client("n0"), team.client("n2")
time.sleep(5)
team.groups(["n0", "n2"])
for size in () if lab.CONTROL else (50_000, 2000, 10):
    try:
        while True:
            n2.write("finding", "", os.urandom(size))
    except rille.DiskFull:
        pass
for number in range(40):
    n0.write("state", f"k{number}", b"old")
time.sleep(2)
team.stop("n2")
team.groups(["n0", "n1"], ["n1", "n2"])
team.start("n2")
time.sleep(15)
team.groups(team.names)
time.sleep(10)
n2.write("finding", "", os.urandom(50_000))
for number in range(40):
    n0.write("state", f"k{number}", b"new")
time.sleep(20)
scan = n2.scan("state")
count = sum(record.payload == b"new" for record in scan)
lab.verdict(count == 40 and scan.in_step, f"n2 gives {count} of 40 new values, with in_step={scan.in_step}")
