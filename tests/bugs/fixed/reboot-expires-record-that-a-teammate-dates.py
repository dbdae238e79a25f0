#!/usr/bin/env python3
"""A node saves a time-sensitive record that lives for ten minutes, out of range of a teammate that it has met. Its host reboots.

Expected: the teammate, which has kept running, gets the record when they meet again.

The second start is shown another boot ID of the kernel, in a mount namespace of its own. --control leaves that out.
"""

import time
import uuid

import rille

import claims_lab as c
import lab

TYPE = '[[type]]\nname = "alert"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'

radio = c.Radio()
rover, lander = nodes = c.team(2, radio=radio, types=TYPE)
c.start(nodes)
time.sleep(5)
radio.split()
rille.Client(rover.dir).write("alert", "slope", b"steep")
rover.kill()
boot_id = rover.dir.parent / "boot_id"
boot_id.write_text(f"{uuid.uuid4()}\n")
REBOOT = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
rover.start(*([] if c.CONTROL else ["unshare", "--mount", "sh", "-c", REBOOT, "sh"]))
radio.heal()
reader = rille.Client(lander.dir)
has_come = c.until(
    lambda: any(isinstance(event, rille.Record) for event in reader.subscribe("alert", follow=False)), 20
)
lab.verdict(has_come, f"the teammate has the record: {has_come}")
