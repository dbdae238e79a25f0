#!/usr/bin/env python3
"""A node has lost a key's living winner in a restart. To the client that had read it, it says "no value" with `in_step` true.

--control: the client forgets its floors.   --one-writer: only n1 has written the key.
"""

import sys
import time

import store_lab as lab

team = lab.Team(3, {"hazard": {"policy": "latest", "urgency": "time-sensitive", "expiry": "1h"}})
team.start(*team.names)
n0, n1, reader = map(team.client, team.names)
time.sleep(6)
if "--one-writer" not in sys.argv:
    n0.wait_received(n0.write("hazard", "pit", b"suspected"), "n2", timeout=10)
team.groups(["n1", "n2"])
time.sleep(1)
n1.wait_received(n1.write("hazard", "pit", b"confirmed"), "n2", timeout=10)
if reader.get("hazard", "pit").record.payload != b"confirmed":
    lab.give_up("n2 lacks the winner")
team.stop("n2")
team.groups(["n0", "n2"])
team.start("n2")
time.sleep(8)
if lab.CONTROL:
    reader.forget_floors("hazard")
value, scan = reader.get("hazard", "pit"), reader.scan("hazard")
keys = [record.key for record in scan]
is_wrong = not value.record and value.in_step or not keys and scan.in_step
lab.verdict(not is_wrong, f"get gives {value}, and scan {keys} with in_step={scan.in_step}")
