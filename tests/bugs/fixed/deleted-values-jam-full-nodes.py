#!/usr/bin/env python3
"""Values that a teammate has deleted fill the budget, and are then never freed. No fault is needed, and all links stay up.

n0 writes tiles with new keys for 30 s. n1 uses each and deletes all but the last ten. Then n0 stops. 75 s later ten tiles should be left, and
n1 should take a finding (coding.md: a deleted value keeps its room "until about a minute after its origin has heard of that").
`--control` has n0 delete its own tiles. `--restart` then restarts every node, and waits 75 s more.
"""

import os
import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team, now

types = {
    "tile": dict(policy="latest", urgency="key"),
    "finding": dict(policy="all", urgency="mission-critical"),
    "pose": dict(policy="latest", urgency="time-sensitive", expiry="2s"),
}
team = Team(3, types, rate=2_000_000, top='disk_budget = "4 MiB"')
client = lambda n: rille.Client(team.dir(n), patience=30)
tiles = lambda: [sum(1 for _ in client(n).scan("tile")) for n in team.names]


def consume():
    c, keys = client("n0" if "--control" in sys.argv else "n1"), []
    for event in c.subscribe("tile"):
        keys += [event.key] if isinstance(event, rille.Record) else []
        while len(keys) > 10:
            try:
                c.delete("tile", keys[0])
                keys.pop(0)
            except rille.Error:
                time.sleep(0.2)


def attempt(call):
    try:
        return "works" if call() else "says no"
    except (rille.Error, TimeoutError) as error:
        return f"{type(error).__name__}: {error}"


def settle():
    end = now() + 75
    while now() < end and tiles() != [10] * 3:
        time.sleep(1)


try:
    team.start(*team.names, wait=False)
    n0, n1 = client("n0"), client("n1")
    n0.wait_replicated(n0.write("finding", "", b""))
    threading.Thread(target=consume, daemon=True).start()
    began, nibbles = now(), bytes(i & 15 for i in range(256))
    for i in range(10**6):
        if now() > began + 30:
            break
        attempt(lambda: n0.write("tile", str(i), os.urandom(16_000).translate(nibbles)))
        time.sleep(0.05)
    settle()
    if "--restart" in sys.argv:
        for n in team.names:
            team.kill(n)
            team.start(n, wait=False)
        settle()
    found = dict(
        tiles=tiles(),
        finding=attempt(lambda: n1.write("finding", "", b"x")),
        pose=attempt(lambda: n1.write("pose", "", b"x")),
        finding_of_n0=attempt(lambda: n0.wait_replicated(n0.write("finding", "", b"x"), timeout=4)),
        claim=attempt(lambda: n0.claim("t", timeout=4)),
    )
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(
    int(found["tiles"] != [10] * 3 or found["finding"] != "works"),
    f"{now() - began - 30:.0f} s after the last tile: {found}",
)
