#!/usr/bin/env python3
"""An open subscription hands over a deleted value again, and then skips its deletion, so that a mirror keeps the key for good.

n1 mirrors tiles, and calls `forget_floors` for each key that is deleted, as limits.md advises. n1 is put back from a backup of before a deletion, and then
meets n0. Expected: the mirror ends as `scan` does, without the key. `--control` keeps the floors.
"""

import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team, now

team = Team(2, {"tile": dict(policy="latest", urgency="mission-critical")})
client = lambda n: rille.Client(team.dir(n), patience=30)
mirror, events = {}, []


def follow(c):
    for event in c.subscribe("tile"):
        events.append(f"{type(event).__name__} {event.key}")
        if isinstance(event, rille.Deletion):
            mirror.pop(event.key, None)
            if "--control" not in sys.argv:
                c.forget_floors("tile", event.key)
        else:
            mirror[event.key] = event.payload


def until(holds):
    end = now() + 30
    while not holds():
        assert now() < end, events
        time.sleep(0.05)


try:
    team.start("n0", "n1", wait=False)
    n0 = client("n0")
    threading.Thread(target=follow, args=(client("n1"),), daemon=True).start()
    assert n0.wait_replicated(n0.write("tile", "old", b"x"), timeout=30)
    until(lambda: "old" in mirror)
    team.kill("n1"), team.backup("n1"), team.start("n1", wait=False)
    assert n0.wait_replicated(n0.delete("tile", "old"), timeout=30)
    until(lambda: "old" not in mirror)
    team.groups()
    team.kill("n1"), team.restore("n1"), team.start("n1", wait=False)
    time.sleep(4)
    team.groups(team.names)
    n0.write("tile", "new", b"x")
    until(lambda: "new" in mirror)
    time.sleep(5)
    keys = sorted(record.key for record in client("n1").scan("tile"))
    assert keys == ["new"], keys
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(int(sorted(mirror) != keys), f"n1's scan has {keys}, and its mirror {sorted(mirror)}, after {events}")
