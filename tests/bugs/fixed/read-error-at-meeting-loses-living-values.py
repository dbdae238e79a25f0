#!/usr/bin/env python3
"""While the disk fails to read, status says that "all that needs them waits". Nothing may be lost by it.

n0 saves four time-sensitive values that live 20 minutes, out of range. It is killed, gets `chown -R`, and starts.
Its reads fail for 4 s while it meets the team.
--control: they do not fail.
"""

import os
import subprocess
import time

from lab import until
from store_lab import CONTROL, Team, faulty_disks, verdict

team = Team(3, {"state": {"policy": "latest", "urgency": "time-sensitive", "expiry": "20m"}}, broadcast=False)
faulty_disks(team)
team.start(*team.names)
time.sleep(7)
team.groups(["n1", "n2"])
keys = [f"k{count}" for count in range(4)]
for key in keys:
    team.client("n0").write("state", key, b"x")
team.kill("n0")
time.sleep(0.1)
subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", team.dir("n0")], check=True)
team.start("n0")
rule = team.folder / "n0.rule"
rule.write_text("" if CONTROL else "read / 1000 5")
team.groups(team.names)
time.sleep(4)
rule.unlink()
time.sleep(3)


def counts() -> list:
    return [
        sum(team.client(name).get("state", key).record is not None for key in keys) for name in team.names
    ]


verdict(until(lambda: counts() == [4] * 3, 12, 1), f"of 4 saved values, the nodes have {counts()}")
