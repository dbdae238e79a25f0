#!/usr/bin/env python3
"""Records that every teammate has, and that no application's cursor holds, are pruned when room is short.

A team has run with `files = true` on the type `scan`. The operator takes that line out, and restarts the nodes. The files' own cursor
still counts the type as its own, and never reads it again. So key writes are refused for good, and status lists no cursor.
--control: the type never had the line.
"""

import os

from files_lab import CONTROL, Team, until, verdict

FLAG = "files=true\n"
SCAN = '\n[[type]]\nname = "scan"\npolicy = "all"\nurgency = "key"\n' + ("" if CONTROL else FLAG)
team = Team(
    "rover", "lander", rate_bps=20_000_000, change=lambda text: 'disk_budget = "8 MiB"\n' + text + SCAN
)
rover, lander = team.start()
team.edit(lambda text: text.replace(FLAG, ""))
for node in team.nodes:
    node.stop()
    node.start()


def write():
    return rover.call("put", "scan", "k", data=os.urandom(100_000))


for count in range(120):
    if not until(lambda: write().returncode == 0, 30, 0.5):
        verdict(
            False,
            f"refused for 30 s after {count} records; cursors: {rover.json('status')['cursors']}; {write().stderr.decode()}",
        )
verdict(True, "all 120 records were saved")
