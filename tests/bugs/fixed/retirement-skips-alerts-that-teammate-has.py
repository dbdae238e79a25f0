#!/usr/bin/env python3
"""Confirmed, living alerts become a gap on n2 when their writer is retired while their holder n1 is out of range.

--wipe: the writer loses its disk instead.   --control: the writer only dies.
"""

# Variants: --wipe

import shutil
import sys
import time

import rille

import store_lab as lab

team = lab.Team(5, {"alert": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"}})
team.start(*team.names)
n0, alerts = team.client("n0"), team.client("n2").subscribe("alert")
n0.claim("all have met", timeout=30)
time.sleep(6)


def write(numbers):
    for number in numbers:
        if not n0.wait_received(n0.write("alert", "", b"%d" % number), "n1", timeout=10):
            lab.give_up("n1 does not confirm")
    time.sleep(1)


write(range(3))
team.groups(["n0", "n1"])
time.sleep(8)
write(range(3, 6))
team.links({("n0", "n1"): 1, ("n1", "n0"): 1, ("n0", "n2"): 1})  # n2 overhears the next ones.
write(range(6, 9))
team.kill("n0")
team.groups(["n0", "n2", "n3", "n4"])
if "--wipe" in sys.argv:
    shutil.rmtree(team.dir("n0") / "log")
    team.start("n0")
elif not lab.CONTROL:
    time.sleep(10)
    if (done := team.call("n3", "retire", "n0", "--yes", "--timeout", "40s")).returncode:
        lab.give_up(done.stdout + done.stderr)
time.sleep(8)
team.groups(team.names)
time.sleep(10)
show = lambda events: [int(e.payload) if isinstance(e, rille.Record) else "gap" for e in events]
got, fresh = show(lab.drain(alerts, 3)), show(team.client("n2").subscribe("alert", follow=False))
lab.verdict(got == list(range(9)), f"n2's subscriber got {got}; a new one gets {fresh}")
