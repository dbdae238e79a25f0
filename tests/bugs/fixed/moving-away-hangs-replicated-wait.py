#!/usr/bin/env python3
"""`wait_replicated` ends soon though the type's recipient has just moved behind a relay.

Four nodes have each written one empty record of 20 types. The link between n0 and n3 goes, and n0 writes a small record for n3 alone.
Both still hear n1 and n2, and n3's subscriber gets the record. Expected: the wait ends within 40 s of that.
`--control` cuts the link 15 s before the write. GAP sets that time. PATIENCE and TYPES in the environment replace the 40 and the 20.
"""

import os
import sys
import time

import rille

from lab import leave
from store_lab import Team, now

kinds = [f"t{i}" for i in range(int(os.environ.get("TYPES", 20)))]
types = {kind: dict(policy="all", urgency="key") for kind in kinds} | {
    "find": dict(policy="all", urgency="mission-critical", to=["n3"])
}
team = Team(4, types)
apart = {(a, b): 1 for a in team.names for b in team.names if a != b and {a, b} != {"n0", "n3"}}
patience = float(os.environ.get("PATIENCE", 40))
try:
    team.start(*team.names, wait=False)
    clients = [rille.Client(team.dir(n), patience=30) for n in team.names]
    n0, n3 = clients[0], clients[3]
    receipts = [(c, c.write(kind, "hello", b"")) for c in clients for kind in kinds]
    assert all(c.wait_replicated(r, timeout=20) for c, r in receipts)
    time.sleep(4)
    arrivals = n3.subscribe("find")
    team.links(apart)
    time.sleep(15 if "--control" in sys.argv else float(os.environ.get("GAP", 0)))
    receipt = n0.write("find", "first", b"water ice")
    next(iter(arrivals))
    began = now()
    try:
        assert n0.wait_replicated(receipt, timeout=patience)
    except TimeoutError:
        leave(1, f"the wait is still open {now() - began:.0f} s after n3's subscriber got the record")
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(0, f"the wait ended {now() - began:.1f} s after n3's subscriber got the record")
