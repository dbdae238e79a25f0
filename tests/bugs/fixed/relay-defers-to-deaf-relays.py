#!/usr/bin/env python3
"""The only relay that can serve a node leaves its time-sensitive records to two relays that do not hear that node.

n0 reaches n1, n2 and n3, which all hear each other. n4 is beyond n0's range. It has a perfect link with n3, and still hears n1 and n2, which
no longer hear it. n0 writes 20 warnings and 20 keys that live for 60 s. Expected: n4 gets them all, as it does with `--control`, where it hears only n3.
"""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team

living = dict(urgency="time-sensitive", expiry="60s")
team = Team(
    5,
    {"warning": dict(policy="all", **living), "state": dict(policy="latest", **living)},
    broadcast="--unicast" not in sys.argv,
)
got = {"n3": [], "n4": []}


def listen(n):
    for event in rille.Client(team.dir(n), patience=30).subscribe(["warning", "state"]):
        got[n].append(event.id.kind if isinstance(event, rille.Record) else "gap")


try:
    near = team.names[:4]
    team.groups(near, team.names[1:])
    team.start(*team.names, wait=False)
    for n in got:
        threading.Thread(target=listen, args=(n,), daemon=True).start()
    time.sleep(5)
    links = {(a, b): 1 for group in (near, ["n3", "n4"]) for a in group for b in group if a != b}
    team.links(links if "--control" in sys.argv else {**links, ("n1", "n4"): 1, ("n2", "n4"): 1})
    time.sleep(12)
    n0 = rille.Client(team.dir("n0"), patience=30)
    for i in range(20):
        n0.write_batch([("warning", "", b"x"), ("state", str(i), b"x")])
        time.sleep(0.5)
    time.sleep(20)
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
counts = {n: {kind: got[n].count(kind) for kind in ("warning", "state", "gap")} for n in got}
leave(int(counts["n4"] != counts["n3"]), f"20 s after the last write: {counts}")
