#!/usr/bin/env python3
"""An `all` record reaches every application, or is a gap to all (B3).

a is backed up with a finding of which b has only heard. a loses its disk, and the team gives the finding up. The backup is
then put back, out of range. a's subscriber must not get what was a gap to b's. `--control` never loses the disk.
"""

import os
import shutil

import rille

import values_lab as lab

team = lab.Team("ab")
a, b = team.start()
team.groups()
with a.client() as client:
    client.write("finding", "skylight", os.urandom(2_000_000))
a.stop()
shutil.copytree(a.dir / "log", team.home / "backup")
team.allowance[a.index, b.index] = 60_000
a.start()
team.join()
lab.need(lambda: not team.allowance, 30, "a sent b nothing")


def findings(node: lab.Node) -> list[str]:
    with node.client() as client:
        events = client.subscribe("finding", follow=False)
        return [event.key if isinstance(event, rille.Record) else "gap" for event in events]


a.kill()
if not lab.CONTROL:
    a.wipe()
a.start()
team.join()
theirs = lab.need(lambda: findings(b), 80, "b got neither the finding nor a gap")
team.groups()
a.kill(), a.wipe()
shutil.copytree(team.home / "backup", a.dir / "log")
own = findings(a.start())
lab.verdict(own == theirs, f"a's subscriber has {own}, and b's has {theirs}")
