#!/usr/bin/env python3
"""A mule brings back one acknowledgement every 2 s, on idle air. Eight nodes each write one record of each of five types.
n1 carries n0's next five to the six others and returns. Exits 1 if n0's waits for n7 are open after 40 s beside n1.
`--control`: n0 meets n7 itself instead."""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team

kinds = [f"t{i}" for i in range(5)]
team = Team(8, {k: dict(policy="all", urgency="mission-critical") for k in kinds})
ended = []
try:
    team.start(*team.names, wait=False)
    cs = [rille.Client(team.dir(n), patience=30) for n in team.names]
    for c in cs:
        c.write_batch([(k, "", b"x") for k in kinds])
    time.sleep(5)
    team.groups(["n0", "n1"])
    time.sleep(1)
    rs = cs[0].write_batch([(k, "", b"y") for k in kinds])
    assert all(cs[0].wait_received(r, "n1", timeout=20) for r in rs)
    team.groups(team.names[1:])
    time.sleep(12)
    assert sum(getattr(e, "payload", 0) == b"y" for e in cs[7].subscribe(kinds, follow=False)) == 5
    team.groups(["n0", "n7" if "--control" in sys.argv else "n1"])
    began = time.time()
    for r in rs:
        threading.Thread(
            target=lambda r=r: ended.append((cs[0].wait_received(r, "n7"), round(time.time() - began))),
            daemon=True,
        ).start()
    while len(ended) < 5 and time.time() - began < 40:
        time.sleep(0.2)
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(int(len(ended) < 5), f"{len(ended)} of 5 waits ended: {ended}")
