#!/usr/bin/env python3
"""A node that is short of room for a moment drops a deleted base. The delta on it is then void there, and a full origin sends no copy.

Of three nodes with 4 MiB, n2 is off. n0 and n1 part. n1 deletes a tile, and n0 then rewrites it. n0 fills up with its own local records.
n1 is full of scratch values for 3 s, and deletes them. They meet again on a perfect link, and n1 has room.
Expected: n1 reads the new tile within 60 s. `--control` leaves out the scratch values.
"""

import os
import sys
import time

import rille

from lab import leave
from store_lab import Team, now

KEY = dict(policy="latest", urgency="key")
types = {
    "tile": KEY,
    "scratch": KEY,
    "local": dict(policy="none", urgency="mission-critical"),
    "finding": dict(policy="all", urgency="mission-critical"),
}
team = Team(3, types, rate=2_000_000, top='disk_budget = "4 MiB"')


def fill(client, kind):
    count = refusals = 0
    while refusals < 3:
        try:
            client.write(kind, str(count), os.urandom(20_000))
            count += 1
        except rille.DiskFull:
            refusals += 1
            time.sleep(1)
    return count


try:
    team.start(*team.names, wait=False)
    n0, n1 = [rille.Client(team.dir(n), patience=30) for n in team.names[:2]]
    tile = os.urandom(16_000).translate(bytes(i & 15 for i in range(256)))
    first = n0.write("tile", "k", tile)
    assert n0.wait_received(first, "n2", timeout=20) and n0.wait_received(first, "n1", timeout=20)
    team.kill("n2")
    team.groups()
    time.sleep(3)
    n1.delete("tile", "k")
    time.sleep(0.2)
    receipt = n0.write("tile", "k", b"new" + tile[3:])
    fill(n0, "finding" if "--findings" in sys.argv else "local")
    if "--control" not in sys.argv:
        for i in range(fill(n1, "scratch")):
            n1.delete("scratch", str(i))
    time.sleep(3)
    team.groups(team.names)
    began, has = now(), False
    while now() < began + 60 and not has:
        time.sleep(0.5)
        seen = n1.get("tile", "k")
        has = bool(seen.record and seen.record.version == receipt.version)
    took = now() - began
    try:
        replicated = n0.wait_replicated(receipt, timeout=3)
    except TimeoutError:
        replicated = "times out"
    own = n0.get("tile", "k").record.version == receipt.version
    room = n1.status().disk_room
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(
    int(not has),
    f"after {took:.0f} s n0 has the tile: {own}, n1: {has} (in_step {seen.in_step}, room {room}); wait_replicated: {replicated}",
)
