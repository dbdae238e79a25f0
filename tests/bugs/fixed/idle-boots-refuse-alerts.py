#!/usr/bin/env python3
"""limits.md: after 256 boots a write gets `OverRate` only "until the node has run for one `expiry` since the first of them".

A node that is out of range writes one alert after each of 256 starts. The last boot then runs for longer than the expiry, so that
no record lives. It is killed, starts again and writes.
--control: it writes a note of another type before that kill.
"""

import time

import rille

from store_lab import CONTROL, Team, verdict

EXPIRY = 45
alert = {"policy": "all", "urgency": "time-sensitive", "expiry": f"{EXPIRY}s"}
team = Team(2, {"alert": alert, "note": {"policy": "none", "urgency": "key"}})
team.start(*team.names)
time.sleep(3)
team.stop("n1")
for _ in range(256):
    team.restart("n0")
    with team.client("n0") as client:
        client.write("alert", "awake", b"x")
time.sleep(EXPIRY + 5)
if CONTROL:
    team.client("n0").write("note", "", b"x")
team.kill("n0")
team.start("n0")
try:
    team.client("n0").write("alert", "awake", b"x")
except rille.OverRate as error:
    verdict(False, f"after {EXPIRY + 5} s of running with an expiry of {EXPIRY} s: {error}")
verdict(True, "the write is accepted")
