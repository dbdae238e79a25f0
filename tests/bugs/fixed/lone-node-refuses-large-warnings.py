#!/usr/bin/env python3
"""A node whose neighbours have faded out of range refuses large time-sensitive records for the whole outage, on idle air.

Four nodes at 1 Mbps with broadcast. n0 writes a snapshot of 25 kB, which `max_bytes` allows without a warning, and which lives for 60 s.
Its links lose half of their frames for 12 s, and then end. From 10 s later it writes a snapshot every 3 s, with no neighbour at all.
Expected: they are accepted, and arrive when the links return. `--control` ends the links without the fading.
`--faint` has two perfect neighbours and one that loses half, with no outage.
"""

import contextlib
import os
import sys
import time

import rille

from lab import leave
from store_lab import Team, now

TS = dict(urgency="time-sensitive")
team = Team(
    4,
    {
        "snapshot": dict(policy="all", expiry="60s", max_bytes=25_000, **TS),
        "pose": dict(policy="latest", expiry="2s", **TS),
    },
)
is_faint = "--faint" in sys.argv


def drive(seconds):
    end = now() + seconds
    while now() < end:
        for client in clients:
            with contextlib.suppress(rille.OverRate):
                client.write("pose", "", os.urandom(20))
        time.sleep(0.1)


try:
    team.start(*team.names, wait=False)
    clients = [rille.Client(team.dir(n), patience=30) for n in team.names]
    drive(4)
    assert clients[0].wait_replicated(clients[0].write("snapshot", "first", os.urandom(25_000)), timeout=10)
    fading = [] if "--control" in sys.argv else ["n3"] if is_faint else ["n0"]
    team.links({(a, b): 0.5 if {a, b} & set(fading) else 1 for a in team.names for b in team.names if a != b})
    drive(12)
    if not is_faint:
        team.groups(team.names[1:])
        drive(10)
    errors = []
    for i in range(10):
        try:
            clients[0].write("snapshot", str(i), os.urandom(25_000))
        except rille.OverRate as error:
            errors.append(str(error))
        drive(3)
    team.groups(team.names)
    time.sleep(20)
    came = sum(
        isinstance(e, rille.Record) and e.key != "first"
        for e in clients[1].subscribe("snapshot", follow=False)
    )
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(int(bool(errors)), f"{len(errors)} of 10 snapshots were refused, and n1 has {came}. {errors[-1:]}")
