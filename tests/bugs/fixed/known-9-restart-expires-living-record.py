#!/usr/bin/env python3
"""A node that is alone saves a time-sensitive record that lives for ten minutes. It restarts, and meets its teammate.

Expected: the teammate gets the record.

--control leaves the restart out.
"""

import sys
import time

import rille

import lab

TYPE = '\n[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

rover, lander = lab.team(2)
for node in (rover, lander):
    with (node.dir / "team.toml").open("a") as file:
        file.write(TYPE)
client = rille.Client(rover.start().dir)
client.write("alert", "slope", b"steep")
if "--control" not in sys.argv:
    rover.kill()
    rover.start()
reader = rille.Client(lander.start().dir)
client.wait_replicated(client.write("finding", "met", b""), timeout=60)

deadline, has_come = time.monotonic() + 10, False
while not has_come and time.monotonic() < deadline:
    time.sleep(0.2)
    has_come = any(isinstance(event, rille.Record) for event in reader.subscribe("alert", follow=False))
lab.verdict(has_come, f"the teammate has the record: {has_come}")
