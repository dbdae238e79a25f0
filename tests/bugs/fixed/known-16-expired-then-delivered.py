#!/usr/bin/env python3
"""A record whose wait has said that it is lost is never delivered.

a is backed up with a finding of which b has not heard, and loses its disk. The wait for the finding ends. The backup
is then put back. If b gets the finding, the answer must have been "unknown". `--control` leaves the backup where it is.
--wait: the answer of `wait_replicated`, whose None means unknown, is judged in place of that of `confirm`.
"""
# Variants: --wait

import shutil
import sys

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
    if waited := client.wait_replicated(receipt, timeout=60):
        lab.give_up("the wait said replicated")
    answer = waited if "--wait" in sys.argv else client.confirm(receipt, timeout=60)
if not lab.CONTROL:
    a.kill(), a.wipe()
    shutil.copytree(team.home / "backup", a.dir / "log")
    a.start()


def is_delivered() -> bool:
    with b.client() as client:
        return any(isinstance(event, rille.Record) for event in client.subscribe("finding", follow=False))


delivered = bool(lab.until(is_delivered, 30, 0.5))
lab.verdict(
    answer in (None, rille.Confirmation.UNKNOWN) or not delivered,
    f"the wait said {answer}; b has the finding: {delivered}",
)
