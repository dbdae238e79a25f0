#!/usr/bin/env python3
"""A deletion that is made on a new disk deletes nothing, if its key is written while the held values are being copied.

n0 has had a disk replaced once, and the whole team has met since. n1 writes k. n0's disk is replaced again. Out of range, n0 writes 40 MB
of another type, deletes k, and writes k anew ten times a second. All meet, and the wait for the deletion says True for every node.

Expected: n1's older value is gone everywhere. `--control` stops writing k before the meeting.
"""

import os
import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team

control = "--control" in sys.argv
team = Team(
    3,
    {"map": dict(policy="latest", urgency="mission-critical"), "tile": dict(policy="latest", urgency="key")},
)
try:
    team.start(*team.names, wait=False)
    n0, n1, n2 = [rille.Client(team.dir(n), patience=30) for n in team.names]

    def everywhere(client, receipt):
        assert all(client.wait_received(receipt, n, timeout=40) for n in team.names if n != receipt.id.origin)

    def replace_disk():
        team.kill("n0")
        team.wipe("n0")
        team.start("n0", wait=False)
        time.sleep(1)
        return rille.Client(team.dir("n0"), patience=30)

    def rewrite():
        while not stop.wait(0.1):
            n0.write("map", "k", b"fresh")

    everywhere(n0, n0.write("map", "hello", b""))
    n0 = replace_disk()
    everywhere(n0, n0.write("map", "hello", b""))
    time.sleep(6)
    everywhere(n1, n1.write("map", "k", b"stale, by n1"))
    team.groups()
    n0 = replace_disk()
    for i in range(40):
        n0.write_batch([("tile", f"{i}/{j}", os.urandom(20_000)) for j in range(50)])
    deletion, stop = n0.delete("map", "k"), threading.Event()
    writer = threading.Thread(target=rewrite, daemon=True)
    writer.start()
    time.sleep(1)
    if control:
        stop.set()
        writer.join()
    team.groups(team.names)
    time.sleep(6)
    stop.set()
    everywhere(n0, deletion)
    time.sleep(15)
    seen = {
        n: [r.payload for r in rille.Client(team.dir(n)).get_each_origin("map", "k").records]
        for n in team.names
    }
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(
    int(any(values != [b"fresh"] for values in seen.values())),
    f"all have received the deletion, and read {seen}",
)
