#!/usr/bin/env python3
"""After one lost disk a node's later write beats its earlier one with any clocks, also if a crash and `chown -R` follow it.

n0 writes a time-sensitive key, which n1 gets. It loses its log, and starts alone with its clock an hour behind. It writes the key again,
is killed, gets `chown -R`, and meets n1.
--control: no chown. --right: its clock is right. --resume: `rille resume` is run before the write.
--unused: it gets an unused log from `rille init` in place of none.
"""

# Variants: --right, --resume, --unused

import os
import subprocess
import sys
import time

from lab import RILLE
from store_lab import CONTROL, Team, verdict

TYPES = {
    "plan": {"policy": "latest", "urgency": "mission-critical"},
    "state": {"policy": "latest", "urgency": "time-sensitive", "expiry": "3600s"},
}
team = Team(2, TYPES)


def read(name: str, kind: str) -> str | None:
    record = team.client(name).get(kind, "key").record
    return record and record.payload.decode()


team.start(*team.names)
time.sleep(6)
for kind in TYPES:
    team.client("n0").write(kind, "key", b"old")
time.sleep(2)
team.kill("n0")
team.wipe("n0")
if "--unused" in sys.argv:
    subprocess.run([RILLE, "init", team.folder / "spare", "--from", team.folder / "team.toml"], check=True)
    (team.folder / "spare/n0/log").rename(team.dir("n0") / "log")
team.groups(["n0"], ["n1"])
if "--right" not in sys.argv:
    team.skew["n0"] = -3600
team.start("n0")
if "--resume" in sys.argv:
    subprocess.run([RILLE, "resume", "-n", team.dir("n0")], check=True, capture_output=True)
for kind in TYPES:
    team.client("n0").write(kind, "key", b"new")
team.kill("n0")
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), team.dir("n0")], check=True)
team.start("n0")
team.groups(team.names)
time.sleep(10)
values = {kind: [read(name, kind) for name in team.names] for kind in TYPES}
verdict(all(got == ["new"] * 2 for got in values.values()), f"the nodes read {values}")
