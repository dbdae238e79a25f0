#!/usr/bin/env python3
"""A node that never runs for two expiries on end forgets no expired time-sensitive key, and they fill its budget.

--control: it runs without a restart.
"""

import os
import time

import rille

import store_lab as lab

TYPES = {
    "obstacle": {"policy": "latest", "urgency": "time-sensitive", "expiry": "11s"},
    "tile": {"policy": "all", "urgency": "key"},
}
team = lab.Team(2, TYPES, rate=10_000_000)
team.edit(["n1"], budget=4 * lab.MIB)
team.start("n0", "n1")
n0, n1 = team.client("n0"), team.client("n1")
start, written, restarts, refusal = time.monotonic(), 0, 0, None
while (now := time.monotonic() - start) < 104:
    if not lab.CONTROL and now > 15 * (restarts + 1):
        team.restart("n1")
        restarts += 1
    if written < min(now, 75) * 50:  # The last 29 s are quiet, which is over two expiries.
        try:
            written += len(
                n0.write_batch([("obstacle", f"{written + i}".ljust(250, "."), b"x") for i in range(20)])
            )
        except rille.OverRate:
            pass
    time.sleep(0.02)
if written < 3000 or list(n1.scan("obstacle")):
    lab.give_up(f"{written} keys were written, or some still live")
for _ in range(4):
    try:
        n1.write("tile", "t", os.urandom(100_000))
        lab.verdict(
            True, f"n1 takes a tile after {written} keys have expired; its log has {team.used('n1')} bytes"
        )
    except rille.DiskFull as error:
        refusal = error
        time.sleep(0.5)
lab.verdict(False, f"all {written} keys have expired and nothing is owed, but n1 says: {refusal}")
