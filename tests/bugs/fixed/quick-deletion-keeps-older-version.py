#!/usr/bin/env python3
"""While any teammate is away, a writer keeps the earlier version of each key that another node deletes soon after its last write.

Of three nodes with budgets of 4 MiB, n2 is off. n0 writes a draft of a tile of 40 kB, and once n1 has that, the final version. n1 deletes each tile as soon as
it has the final one. No key is used again. Expected: 150 tiles are taken, as with `--control`, where n1 waits 3 s before it deletes.
"""

import os
import sys
import threading
import time

import rille

from lab import leave
from store_lab import Team, now

team = Team(
    3,
    {"tile": dict(policy="latest", urgency="mission-critical")},
    rate=8_000_000,
    top='disk_budget = "4 MiB"',
)
client = lambda n: rille.Client(team.dir(n), patience=30)


def consume():
    c = client("n1")
    for event in c.subscribe("tile"):
        if isinstance(event, rille.Record) and event.payload.startswith(b"final"):
            threading.Timer(3 if "--control" in sys.argv else 0, c.delete, ("tile", event.key)).start()


try:
    team.start(*team.names, wait=False)
    n0, start = client("n0"), now()
    assert n0.wait_received(n0.write("tile", "hello", b""), "n2", timeout=20)
    team.kill("n2")
    threading.Thread(target=consume, daemon=True).start()

    def write(key, payload):
        began = now()
        while True:
            try:
                return n0.write("tile", key, payload)
            except rille.DiskFull as error:
                if now() > began + 40:
                    leave(
                        1,
                        f"tile {key} is refused for 40 s, with {sum(1 for _ in n0.scan('tile'))} live keys: {error}",
                    )
                time.sleep(1)

    for i in range(150):
        assert n0.wait_replicated(write(str(i), os.urandom(40_000)), timeout=20)
        write(str(i), b"final" + os.urandom(1000))
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
used = sum(f.stat().st_blocks * 512 for f in os.scandir(team.dir("n0") / "log")) >> 10
leave(0, f"150 tiles were written in {now() - start:.0f} s; n0's log takes {used} kB")
