#!/usr/bin/env python3
"""A small record for the lander does not leave its writer while that has a backlog of a lower priority.

All nodes hear each other, on a 1 Mbps radio. n1 has 8 MB of `map.fine` to send, and writes one `report` of 500 bytes, a type with
`to = ["n0"]` and a higher priority. Expected (team-file.md on `priority`): it is replicated within 30 s.
With `--control` the two types have the same priority.
"""

import os
import sys
import time

import rille

from lab import leave
from store_lab import Team, now

PATIENCE, SIZE, LOSS = (float(os.environ.get(k, v)) for k, v in [("PATIENCE", 30), ("SIZE", 4), ("LOSS", 0)])
report = dict(policy="all", urgency="key", to=["n0"], priority=0 if "--control" in sys.argv else 1)
team = Team(int(SIZE), {"report": report, "map.fine": dict(policy="all", urgency="key")})
team.links({(a, b): 1 - LOSS for a in team.names for b in team.names if a != b})
try:
    team.start(*team.names, wait=False)
    n1 = rille.Client(team.dir("n1"), patience=30)
    hello = n1.write("map.fine", "hello", b"")
    assert all(n1.wait_received(hello, n, timeout=30) for n in team.names if n != "n1")
    n1.write_batch([("map.fine", str(i), os.urandom(16_000)) for i in range(500)])
    time.sleep(3)
    receipt, began = n1.write("report", "", os.urandom(500)), now()
    try:
        is_there = n1.wait_replicated(receipt, timeout=PATIENCE)
    except TimeoutError:
        is_there = False
    took, fine = (
        now() - began,
        sum(1 for _ in rille.Client(team.dir("n0")).subscribe("map.fine", follow=False)) - 1,
    )
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(
    int(not is_there),
    f"after {took:.1f} s the report is {'' if is_there else 'not '}replicated, and n0 has {fine} of 500 fine tiles",
)
