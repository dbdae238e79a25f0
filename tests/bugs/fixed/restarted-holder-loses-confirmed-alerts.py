#!/usr/bin/env python3
"""n1 confirms n0's alerts and a mode while n2 is away. n0 loses its disk and n1 is killed, and then nobody gets them.

--control: n1 runs on.
"""

import shutil
import time

import rille

import store_lab as lab

LIVING = {"urgency": "time-sensitive", "expiry": "1h"}
team = lab.Team(3, {"alert": {"policy": "all", **LIVING}, "mode": {"policy": "latest", **LIVING}})
team.start(*team.names)
n0 = team.client("n0")
time.sleep(3)
team.groups(["n0", "n1"])
time.sleep(1)
for kind, number in [("mode", 0), *(("alert", number) for number in range(10))]:
    if not n0.wait_replicated(n0.write(kind, "drive", b"%d" % number), timeout=30):
        lab.give_up("n1 does not confirm")
team.kill("n0")
shutil.rmtree(team.dir("n0") / "log")
if not lab.CONTROL:
    team.kill("n1")
    team.start("n1")
team.start("n0")
team.groups(team.names)


def count(name: str, kind: str) -> int:
    return sum(isinstance(event, rille.Record) for event in team.client(name).subscribe(kind, follow=False))


end, counts = time.monotonic() + 30, []
while counts != [10, 1] * 3 and time.monotonic() < end:
    time.sleep(0.5)
    counts = [count(name, kind) for name in team.names for kind in ("alert", "mode")]
lab.verdict(counts == [10, 1] * 3, f"the alerts and modes on each node: {counts}")
