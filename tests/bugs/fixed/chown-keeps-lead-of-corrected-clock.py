#!/usr/bin/env python3
"""Of two writes with right clocks the later wins, though one writer once had a crash and `chown -R` while its clock was ahead.

n0's clock is a day ahead, and it writes nothing. It is killed, gets `chown -R`, and meets the team. Then its clock is put right.
While they are apart n0 writes two new keys, and two seconds later n1 writes one and deletes the other.
--control: no chown.
"""

import os
import subprocess
import time

from store_lab import CONTROL, Team, verdict

team = Team(2, {"plan": {"policy": "latest", "urgency": "mission-critical"}})
team.skew["n0"] = 86400
team.start(*team.names)
time.sleep(6)
team.kill("n0")
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), team.dir("n0")], check=True)
team.start("n0")
time.sleep(6)
team.kill("n0")
team.skew.clear()
team.start("n0")
time.sleep(5)
team.groups(["n0"], ["n1"])
earlier = [team.client("n0").write("plan", key, b"earlier") for key in ("route", "goal")]
time.sleep(2)
later = team.client("n1").write("plan", "route", b"later")
team.client("n1").delete("plan", "goal")
team.groups(team.names)
time.sleep(8)
values = [{r.key: r.payload.decode() for r in team.client(name).scan("plan")} for name in team.names]
lead = (earlier[0].version - later.version) / 1024e3
verdict(
    values == [{"route": "later"}] * 2, f"the nodes read {values}; the earlier write leads by {lead:.0f} s"
)
