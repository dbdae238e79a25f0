#!/usr/bin/env python3
"""In the line n0 - n1 - n2, n1's confirmed, living alerts never reach n2 once n1 has lost its disk, though n0 has them.

--writes: n1 writes one more before it meets them.
--control: n1 keeps its disk.
"""

# Variants: --writes

import shutil
import sys
import time

import rille

import store_lab as lab

team = lab.Team(3, {"alert": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"}})
team.start(*team.names)
n1, alerts = team.client("n1"), team.client("n2").subscribe("alert")
time.sleep(7)
team.groups(["n0", "n1"])
time.sleep(1)
for number in range(10):
    if not n1.wait_replicated(n1.write("alert", "", b"%d" % number), timeout=10):
        lab.give_up("n0 does not confirm")
team.kill("n1")
if not lab.CONTROL:
    shutil.rmtree(team.dir("n1") / "log")
team.groups()
team.start("n1")
if "--writes" in sys.argv:
    team.client("n1").write("alert", "", b"new")
team.groups(["n0", "n1"], ["n1", "n2"])
count = lambda events: sum(isinstance(e, rille.Record) and e.payload != b"new" for e in events)
got, held = lab.drain(alerts, 30), count(team.client("n0").subscribe("alert", follow=False))
lab.verdict(
    count(got) == 10,
    f"n2 has {count(got)} of 10 alerts and {len(got) - count(got)} other events; n0 gives {held}",
)
