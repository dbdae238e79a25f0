#!/usr/bin/env python3
"""With broadcast, a node that hears an origin which no longer hears it is never sent the time-sensitive records that it has missed.

Three nodes meet. Then n0 stops hearing n2; n1 has perfect links both ways with both. n2 hears nothing for a second, in which n0 writes five warnings
and a value that live for 60 s. n0 then writes a warning a second. Expected: n1 relays what n2 lacks, as it does with `--control`, where n2
does not hear n0 either.
"""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team

living = dict(urgency="time-sensitive", expiry="60s")
team = Team(
    3,
    {"warning": dict(policy="all", **living), "state": dict(policy="latest", **living)},
    broadcast="--unicast" not in sys.argv,
)
got = {"n1": [], "n2": []}


def listen(n):
    for event in rille.Client(team.dir(n), patience=30).subscribe(["warning", "state"]):
        got[n].append(event.id.kind if isinstance(event, rille.Record) else "gap")


try:
    team.start(*team.names, wait=False)
    for n in got:
        threading.Thread(target=listen, args=(n,), daemon=True).start()
    n0 = rille.Client(team.dir("n0"), patience=30)
    assert n0.wait_received(n0.write("warning", "", b"hello"), "n2", timeout=20)
    links = {pair: 1 for pair in [("n0", "n1"), ("n1", "n0"), ("n1", "n2"), ("n2", "n1")]}
    links.update({} if "--control" in sys.argv else {("n0", "n2"): 1})
    team.links(links)
    time.sleep(12)
    team.links({pair: 1 for pair in links if pair[1] != "n2"})
    time.sleep(0.1)
    n0.write_batch([("warning", "", b"missed")] * 5 + [("state", "door", b"open")])
    time.sleep(0.9)
    team.links(links)
    for _ in range(25):
        time.sleep(1)
        n0.write("warning", "", b"later")
    time.sleep(3)
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
counts = {n: {kind: got[n].count(kind) for kind in ("warning", "state", "gap")} for n in got}
leave(int(counts["n2"] != counts["n1"]), f"28 s after the outage: {counts}")
