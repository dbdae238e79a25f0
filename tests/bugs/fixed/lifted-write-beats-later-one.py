#!/usr/bin/env python3
"""Of two writes whose writers had seen neither each other's nor a disk fault, the later wins.

Five nodes meet, and part: n0 with n1, n2 alone, n3 with n4. n0 is killed, gets `chown -R` and starts again. It never writes.
n2 writes one key and deletes another. 10 s later n3 writes both, and both are replicated. Then all meet.
--control: no `chown`.
"""

import os
import subprocess
import time

from store_lab import CONTROL, Team, verdict

team = Team(5, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
team.start(*team.names)
team.client("n1").write("plan", "goal", b"first")
time.sleep(7)
team.groups(["n0", "n1"], ["n3", "n4"])
team.kill("n0")
time.sleep(0.1)
if not CONTROL:
    subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", team.dir("n0")], check=True)
team.start("n0")
time.sleep(20)
team.client("n2").write("plan", "route", b"earlier")
team.client("n2").delete("plan", "goal")
time.sleep(10)
writer = team.client("n3")
answers = [writer.confirm(writer.write("plan", key, b"later"), timeout=20).name for key in ("route", "goal")]
team.groups(team.names)
time.sleep(12)
reads = {
    key: [(it := team.client(name).get("plan", key).record) and it.payload.decode() for name in team.names]
    for key in ("route", "goal")
}
verdict(
    all(it == ["later"] * 5 for it in reads.values()),
    f"the later writes are {answers}; the nodes read {reads}",
)
