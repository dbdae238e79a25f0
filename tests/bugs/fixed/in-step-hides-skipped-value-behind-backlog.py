#!/usr/bin/env python3
"""Behind a backlog, n1 says `in_step` with an old value, while its neighbour n2 has the one that n1 has skipped.

--control: the key is not written a third time, so nothing is skipped.
"""

import os
import time

import store_lab as lab

team = lab.Team(4, {"tile": {"policy": "latest", "urgency": "key"}})
team.start(*team.names)
n0, n1, n2, _ = map(team.client, team.names)
n0.wait_received(n0.write("tile", "door", b"first"), "n1", timeout=20)
time.sleep(3)
team.groups(["n0", "n2", "n3"])
time.sleep(0.5)
n0.wait_received(n0.write("tile", "door", b"second"), "n2", timeout=20)
team.groups(["n0", "n3"])
time.sleep(0.5)
backlog = [n0.write("tile", f"t{number}", os.urandom(50_000)) for number in range(90)]
n0.wait_received(n0.write("tile", "other" if lab.CONTROL else "door", b"third"), "n3", timeout=70)
team.groups(["n0", "n1"])
n0.wait_received(backlog[0], "n1", timeout=30)  # So n1 is past the second.
team.groups(team.names)
start, wrong_until = time.monotonic(), 0
while time.monotonic() < start + 45 and (value := n1.get("tile", "door")).record.payload == b"first":
    if value.in_step and n2.get("tile", "door").record.payload == b"second":
        wrong_until = time.monotonic() - start
    time.sleep(0.2)
lab.verdict(
    wrong_until < 20, f"until {wrong_until:.0f} s after meeting n2, n1 gave the first value with in_step true"
)
