#!/usr/bin/env python3
"""Of two writes that had not seen each other the later wins, also if its node first meets another sleeper.

Four nodes meet. n2 and n3 sleep. n0 gets `chown -R` after a kill, and writes a key. 10 s later n2 wakes alone and writes the key.
n3 wakes beside it, and then all meet.
--control: n3 wakes only after n2 has met the others.
"""

import os
import subprocess
import time

from store_lab import CONTROL, Team, verdict

team = Team(4, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
team.start(*team.names)
team.client("n0").write("plan", "route", b"first")
time.sleep(7)
team.stop("n2", "n3")
team.kill("n0")
time.sleep(0.1)
subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", team.dir("n0")], check=True)
team.groups(["n0", "n1"], ["n2", "n3"])
team.start("n0")
time.sleep(5)
team.client("n0").write("plan", "route", b"earlier")
time.sleep(10)
team.start("n2")
team.client("n2").write("plan", "route", b"later")
if CONTROL:
    team.groups(team.names)
time.sleep(5)
team.start("n3")
time.sleep(5)
team.groups(team.names)
time.sleep(10)
values = [team.client(name).get("plan", "route").record.payload.decode() for name in team.names]
verdict(values == ["later"] * 4, f"the nodes read {values}")
