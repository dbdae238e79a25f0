#!/usr/bin/env python3
"""Of two writes that had not seen each other the later wins, and `chown -R` loses nothing.

Three nodes meet. n2 goes to sleep. n0 is killed, its directory gets `chown -R` (to the same owner), and it starts beside n1 and writes
a key. 20 s later n2 wakes alone and writes the key. When all meet, the earlier write wins everywhere.
--control: no `chown`.
"""

import os
import subprocess
import time

from store_lab import CONTROL, Team, verdict

team = Team(3, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
team.start(*team.names)
team.client("n0").write("plan", "route", b"first")
time.sleep(7)
team.stop("n2")
team.kill("n0")
if not CONTROL:
    subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", team.dir("n0")], check=True)
team.groups(["n0", "n1"])
team.start("n0")
time.sleep(5)
team.client("n0").write("plan", "route", b"earlier")
time.sleep(20)
team.start("n2")
receipt = team.client("n2").write("plan", "route", b"later")
team.groups(team.names)
answer = team.client("n2").confirm(receipt, timeout=30)
time.sleep(8)
values = [team.client(name).get("plan", "route").record.payload.decode() for name in team.names]
verdict(values == ["later"] * 3, f"the write made 20 s later is {answer.name}; the three nodes read {values}")
