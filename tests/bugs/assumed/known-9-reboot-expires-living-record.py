#!/usr/bin/env python3
"""A node that is alone saves a time-sensitive record that lives for ten minutes. Its host reboots, and it meets its teammate.

Expected (P5): no clock has spanned the reboot, so its age is unknown, and the teammate does not get it.

The second start is shown another boot ID of the kernel, in a mount namespace of its own. --control leaves that out,
and the record must come.
"""

import sys
import time
import uuid

import rille

import lab

TYPE = '\n[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

rover, lander = lab.team(2)
for node in (rover, lander):
    with (node.dir / "team.toml").open("a") as file:
        file.write(TYPE)
client = rille.Client(rover.start().dir)
client.write("alert", "slope", b"steep")
rover.kill()
boot_id = rover.dir.parent / "boot_id"
boot_id.write_text(f"{uuid.uuid4()}\n")
REBOOT = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
rover.start(*([] if "--control" in sys.argv else ["unshare", "--mount", "sh", "-c", REBOOT, "sh"]))
reader = rille.Client(lander.start().dir)
client.wait_replicated(client.write("finding", "met", b""), timeout=60)

deadline, has_come = time.monotonic() + 10, False
while not has_come and time.monotonic() < deadline:
    time.sleep(0.2)
    has_come = any(isinstance(event, rille.Record) for event in reader.subscribe("alert", follow=False))
lab.verdict(has_come == ("--control" in sys.argv), f"the teammate has the record: {has_come}")
