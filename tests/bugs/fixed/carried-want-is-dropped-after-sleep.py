#!/usr/bin/env python3
"""Wanted values pass all others of their urgency, through carriers too (63), and teammates keep a want for 30 minutes out of range (65).

The base has a backlog of tiles. The scout fetches two of them there, and drives off with the mule. Both sleep (are stopped and started).
The scout then wants the last tile, and the mule's status shows that. The mule drives to the base, stays for 20 s, and returns.
The scout's lists are numbered from 1 again, so the base's old, empty list of the scout's replaces the new one at the mule. The mule comes back without the tile.
--control: nobody sleeps. Needs the Python client.
"""

import os
import subprocess
import time

import rille

from files_lab import CONTROL, Team, give_up, need, until, verdict

team = Team("base", "mule", "scout")
base, mule, scout = team.start()
client = rille.Client(base.dir)
for row in range(15):
    client.write_batch([("map.coarse", f"{row}/{column}", os.urandom(20_000)) for column in range(100)])
for key in ("13/1", "13/2"):
    if scout.call("get", "map.coarse", key, "--fetch", "--timeout", "30s").returncode:
        give_up("a fetch beside the base has failed")
    time.sleep(2)
team.groups([mule, scout])
if not CONTROL:
    for node in (mule, scout):
        node.stop()
    for node in (mule, scout):
        node.start()
time.sleep(12)
want = scout.spawn("get", "map.coarse", "14/99", "--fetch", stdout=subprocess.DEVNULL)
knows = lambda node: b"14/99" in node.call("status", "--json").stdout
need(lambda: knows(mule), 20, "the mule has not heard of the want")
team.groups()
time.sleep(5)
team.groups([base, mule])
time.sleep(20)
known = {node.name: knows(node) for node in (mule, base)}
team.groups()
time.sleep(5)
team.groups([mule, scout])
met = until(lambda: want.poll() == 0, 40)
verdict(
    met,
    f"after 20 s at the base the want is known to {known}; within 40 s of the mule's return the scout has its tile: {met}",
)
