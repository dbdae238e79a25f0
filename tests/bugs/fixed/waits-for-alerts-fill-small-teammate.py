#!/usr/bin/env python3
"""n0 waits for its alerts, which n1 confirms. n2 saves them too, in the room that it needs to drain, and passes nothing on to n3.

--control: the writer does not wait.   --observer: n2 is an observer, whose copies count for nothing.
"""

import os
import sys
import time

import rille

import store_lab as lab

TYPES = {
    "alert": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"},
    "pose": {"policy": "latest", "urgency": "time-sensitive", "expiry": "2s"},
    "finding": {"policy": "all", "urgency": "mission-critical"},
}
team = lab.Team(4, TYPES, rate=10_000_000, roles={"n2": "observer"} if "--observer" in sys.argv else {})
team.edit(["n2"], budget=4 * lab.MIB)
team.groups(["n0", "n1", "n2"], ["n2", "n3"])
team.start(*team.names)
n0, written, limit = team.client("n0"), 0, time.monotonic() + 65
time.sleep(3)
while written < 2200:
    if time.monotonic() > limit:
        lab.give_up(f"only {written} alerts were taken")
    try:
        receipts = n0.write_batch([("alert", "", os.urandom(2000)) for _ in range(10)])
        written += 10
        if not lab.CONTROL and written % 40 == 0:
            n0.wait_replicated(receipts[-1], timeout=20)
    except rille.OverRate:
        pass
    time.sleep(0.04)
faults = []
try:
    team.client("n2").write("pose", "n2", b"here")
except rille.DiskFull:
    faults.append("n2 refuses its own pose")
try:
    n0.wait_received(n0.write("finding", "", os.urandom(100_000)), "n3", timeout=40)
except TimeoutError:
    faults.append("a finding has not reached n3 in 40 s")
lab.verdict(not faults, f"{faults}; n2's log has {team.used('n2')} bytes")
