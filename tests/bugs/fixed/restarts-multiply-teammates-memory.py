#!/usr/bin/env python3
"""Each restart of their writer leaves a teammate one more copy of the living alerts in memory.

--quick: it restarts before it has sent them all again.
--control: the writer does not restart.
"""

# Variants: --quick

import os
import sys
import time

import rille

import store_lab as lab

team = lab.Team(2, {"alert": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"}}, rate=20_000_000)
team.start(*team.names)
n0, written = team.client("n0"), 0
time.sleep(3)
while written < 300:
    try:
        n0.write("alert", "", os.urandom(10_000))
        written += 1
    except rille.OverRate:
        pass
    time.sleep(0.02)
memory = lambda: (
    int(open(f"/proc/{team.process['n1'].pid}/status").read().split("RssAnon:")[1].split()[0]) / 1000
)
time.sleep(3)
before = memory()
for _ in range(10 if "--quick" in sys.argv else 5):
    if not lab.CONTROL:
        team.restart("n0")
    time.sleep(8)
    while "--quick" not in sys.argv and team.client("n0").status().peers[0].owed_time_sensitive:
        time.sleep(3)
after = memory()
lab.verdict(after - before < 10, f"with the same 3 MB of alerts, n1 went from {before:.0f} to {after:.0f} MB")
