#!/usr/bin/env python3
"""n2 has all of n0's values, by perfect links through n1. A faint direct link keeps n0's waits for them open.

--control: there is no direct link.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import store_lab as lab

TYPES = {
    "tile": {"policy": "latest", "urgency": "key"},
    "pose": {"policy": "latest", "urgency": "time-sensitive", "expiry": "2s"},
}
team = lab.Team(3, TYPES, broadcast=False)
team.start(*team.names)
n0, n1, n2 = map(team.client, team.names)
time.sleep(6)
team.groups(["n0", "n1"])
time.sleep(0.5)
receipts = [n0.write("tile", f"t{number}", b"value") for number in range(20)]
n0.write("tile", "busy", b"skipped")
n0.wait_received(n0.write("tile", "busy", b"value"), "n1", timeout=20)
time.sleep(10)
chances = {("n0", "n1"): 1, ("n1", "n2"): 1, ("n0", "n2"): 0 if lab.CONTROL else 0.1}
team.links({**chances, **{pair[::-1]: chance for pair, chance in chances.items()}})


def drive(seconds, is_done):
    limit = time.monotonic() + seconds
    while time.monotonic() < limit and not is_done():
        n0.write("pose", "n0", b"here"), n2.write("pose", "n2", b"here")
        time.sleep(0.1)


drive(15, lambda: False)
if len(list(n2.scan("tile"))) != 21:
    lab.give_up("n2 lacks values")
start, waits = time.monotonic(), [ThreadPoolExecutor().submit(n0.wait_received, it, "n2") for it in receipts]
drive(70, lambda: all(wait.done() for wait in waits))
took = time.monotonic() - start
lab.verdict(took < 20, f"{sum(not wait.done() for wait in waits)} of 20 waits are open after {took:.0f} s")
