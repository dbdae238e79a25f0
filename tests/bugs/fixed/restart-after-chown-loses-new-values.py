#!/usr/bin/env python3
"""A node's living records outlast a restart of its process, and `chown -R` loses nothing.

"state" is time-sensitive and `latest`, and lives 20 minutes. n0 writes one key, is killed, gets `chown -R`, and starts out of range.
It writes that key and another, and is restarted cleanly. Then the team meets.
--control: no second restart.
"""

import os
import subprocess
import time

from lab import until
from store_lab import CONTROL, Team, verdict

team = Team(3, {"state": {"policy": "latest", "urgency": "time-sensitive", "expiry": "20m"}})
team.start(*team.names)
time.sleep(7)
team.client("n0").write("state", "arm", b"stowed")
time.sleep(1)
team.kill("n0")
time.sleep(0.1)
subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", team.dir("n0")], check=True)
team.groups(["n1", "n2"])
team.start("n0")
team.client("n0").write_batch([("state", "arm", b"out"), ("state", "drill", b"stuck")])
if not CONTROL:
    team.restart("n0")
team.groups(team.names)
time.sleep(5)


def reads() -> list:
    answers = [team.client(name).get("state", key) for name in team.names for key in ("arm", "drill")]
    return [(it.record and it.record.payload.decode(), it.in_step) for it in answers]


holds = until(lambda: [value for value, _ in reads()] == ["out", "stuck"] * 3, 20, 1)
verdict(holds, f"arm and drill on each node, with in_step: {reads()}")
