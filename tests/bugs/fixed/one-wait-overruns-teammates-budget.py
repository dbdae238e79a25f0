#!/usr/bin/env python3
"""One wait for an alert makes each neighbour save all the living ones before it, far beyond its `disk_budget`.

--control: the writer does not wait.
"""

import contextlib
import os
import time

import rille

import store_lab as lab

team = lab.Team(3, {"alert": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"}}, rate=10_000_000)
team.edit(["n1", "n2"], budget=4 * lab.MIB)
team.start(*team.names)
n0, written, limit = team.client("n0"), 0, time.monotonic() + 85
n0.claim("all have met", timeout=20)
while written < 4000:
    if time.monotonic() > limit:
        lab.give_up(f"only {written} alerts were taken")
    try:
        receipts = n0.write_batch([("alert", "", os.urandom(2000)) for _ in range(10)])
        written += 10
    except rille.OverRate:
        pass
    time.sleep(0.06)
time.sleep(3)
# No neighbour has room for them, so the wait may stay open.
with contextlib.suppress(TimeoutError):
    assert lab.CONTROL or n0.wait_replicated(receipts[-1], timeout=10)
time.sleep(5)
try:
    claim = n0.claim("survey", timeout=15)
except TimeoutError:
    claim = None
used = max(team.used("n1"), team.used("n2"))
lab.verdict(
    used <= 4 * lab.MIB and claim,
    f"a neighbour's log has {used / lab.MIB:.1f} of 4 MiB; a claim gets {claim or 'no answer in 15 s'}",
)
