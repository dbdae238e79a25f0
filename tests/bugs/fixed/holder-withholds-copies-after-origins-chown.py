#!/usr/bin/env python3
"""Replicated time-sensitive records outlast their origin and their holder's restart, also if the origin once had a crash and `chown -R`.

n0 writes three alerts, is killed, gets `chown -R`, and writes three more. n1 confirms all six and delivers them. n0 goes away, n1 restarts
and meets n2.
--control: no chown.
"""

import os
import subprocess
import time

from record_lab import CONTROL, kind, team, verdict

radio, nodes = team(3, [kind("alert", "all", "time-sensitive", expiry="3600s")])
origin, holder, *others = nodes

import rille  # noqa: E402


def replicate(*numbers: int) -> None:
    client = rille.Client(origin.dir)
    for number in numbers:
        assert client.confirm(client.write("alert", "k", b"%d" % number), timeout=10)


def alerts(node) -> list[int]:
    events = rille.Client(node.dir).subscribe("alert", follow=False)
    return [int(event.payload) for event in events if isinstance(event, rille.Record)]


radio.groups(nodes)
for node in nodes:
    node.start()
time.sleep(6)
radio.groups([origin, holder], others)
replicate(1, 2, 3)
origin.kill()
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), origin.dir], check=True)
origin.start()
time.sleep(3)
replicate(4, 5, 6)
assert alerts(holder) == [1, 2, 3, 4, 5, 6]
origin.kill()
holder.stop()
holder.start()
radio.groups([holder, *others])
time.sleep(25)
got = [alerts(holder), alerts(others[0])]
verdict(got == [[1, 2, 3, 4, 5, 6]] * 2, f"of six replicated alerts, n1 and n2 give {got}")
