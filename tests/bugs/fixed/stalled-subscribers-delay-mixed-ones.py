#!/usr/bin/env python3
"""A warning reaches a subscription that also has a bulk type, while other subscribers are stalled amid large records (P6).

Twelve subscribers of findings never read, and each loses its turn after a second. A warning lives 2 s.
--control: there are none.
"""

import os
import threading
import time

import rille

import store_lab as lab

TYPES = {
    "alarm": {"policy": "all", "urgency": "time-sensitive", "expiry": "2s"},
    "finding": {"policy": "none", "urgency": "mission-critical"},
    "note": {"policy": "all", "urgency": "mission-critical"},
}
team = lab.Team(2, TYPES)
team.start("n0")
n0, given = team.client("n0"), []
for _ in range(3):
    n0.write("finding", "", os.urandom(16_000_000))
mixed = team.client("n0").subscribe(["alarm", "note"])
threading.Thread(target=lambda: [given.append(event) for event in mixed], daemon=True).start()
stalled = [team.client("n0").subscribe("finding") for _ in range(0 if lab.CONTROL else 12)]
for _ in range(20):
    n0.write("alarm", "", b"x")
    time.sleep(0.2)
time.sleep(8)
count = sum(isinstance(event, rille.Record) for event in given)
lab.verdict(count == 20, f"{count} of 20 warnings came before their expiry")
