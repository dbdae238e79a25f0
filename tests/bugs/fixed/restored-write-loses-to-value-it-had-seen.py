#!/usr/bin/env python3
"""After a restore that the node notices, its write beats a value that it had shown before, with any clocks.

n1's clock is an hour ahead. n0 is backed up while it runs. n1 writes two keys, and n0 saves and reads them. n0 is killed, and the backup is
copied over its files. It starts alone, says that it is catching up, and its restarted program writes one key and deletes the other. Then all meet.
--control: `rille restored` is run too, which the manual does not ask for after `cp -a`.
--urgent: the type is time-sensitive, and has one key.
"""

# Variants: --urgent

import signal
import subprocess
import sys
import time

from lab import RILLE
from store_lab import CONTROL, Team, give_up, verdict

URGENT = "--urgent" in sys.argv
TERMS = {"urgency": "time-sensitive", "expiry": "600s"} if URGENT else {"urgency": "mission-critical"}
KEYS = ["route"] if URGENT else ["route", "goal"]
team = Team(2, {"plan": {"policy": "latest", **TERMS}})


def read(name: str) -> dict:
    return {r.key: r.payload.decode() for r in team.client(name).scan("plan")}


team.skew["n1"] = 3600
team.start(*team.names)
time.sleep(7)
backup = f"{team.dir('n0')}.backup"
team.process["n0"].send_signal(signal.SIGSTOP)
subprocess.run(["cp", "-a", f"{team.dir('n0')}/log", backup], check=True)
team.process["n0"].send_signal(signal.SIGCONT)
for key in KEYS:
    team.client("n1").write("plan", key, b"old")
time.sleep(3)
if len(read("n0")) != len(KEYS):
    give_up("n0 lacks the old values")
team.kill("n0")
subprocess.run(["cp", "-a", f"{backup}/.", f"{team.dir('n0')}/log"], check=True)
if CONTROL:
    subprocess.run([RILLE, "restored", team.dir("n0")], check=True, capture_output=True)
team.groups(["n0"], ["n1"])
team.start("n0")
if not URGENT and not team.client("n0").status().catching_up:
    give_up("n0 has not noticed the restore")
team.client("n0").write("plan", "route", b"new")
if not URGENT:
    team.client("n0").delete("plan", "goal")
team.groups(team.names)
time.sleep(10)
values = [read(name) for name in team.names]
verdict(values == [{"route": "new"}] * 2, f"the nodes read {values}")
