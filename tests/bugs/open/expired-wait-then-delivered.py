#!/usr/bin/env python3
"""A record whose wait has said `expired` is never delivered (R3).

a is backed up with a finding of which b has not heard, and loses its disk. The wait for the finding ends `expired`. The backup
is then put back. b must not get the finding. `--control` leaves the backup where it is.
"""

import shutil

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
team.groups()
with a.client() as client:
    receipt = client.write("finding", "skylight", b"basalt")
a.stop()
shutil.move(a.dir / "log", team.home / "backup")
a.start()
team.join()
with a.client() as client:
    if client.wait_replicated(receipt, timeout=60):
        lab.give_up("the wait did not say expired")
if not lab.CONTROL:
    a.kill(), a.wipe()
    shutil.copytree(team.home / "backup", a.dir / "log")
    a.start()


def is_delivered() -> bool:
    with b.client() as client:
        return any(isinstance(event, rille.Record) for event in client.subscribe("finding", follow=False))


delivered = bool(lab.until(is_delivered, 30, 0.5))
lab.verdict(not delivered, f"the wait said expired; b has the finding: {delivered}")
