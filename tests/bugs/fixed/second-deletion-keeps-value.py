#!/usr/bin/env python3
"""While any teammate is away, a deleter keeps each value that it deletes from a key which has been deleted before.

Of three nodes with budgets of 4 MiB, n2 is off. n0 writes tiles to 20 keys in turn, waits until n1 has them, and deletes the one ten
before it. So 160 kB are live at any time. Expected: all 400 writes are taken, as they are with `--control`, which never reuses a key.
"""

import os
import sys
import time

import rille

from lab import leave
from store_lab import Team, now

team = Team(3, {"tile": dict(policy="latest", urgency="key")}, rate=4_000_000, top='disk_budget = "4 MiB"')
key = str if "--control" in sys.argv else lambda i: str(i % 20)
try:
    team.start(*team.names, wait=False)
    n0 = rille.Client(team.dir("n0"), patience=30)
    assert n0.wait_received(n0.write("tile", "hello", b""), "n2", timeout=20)
    team.kill("n2")
    for i in range(400):
        began = now()
        while True:
            try:
                receipt = n0.write("tile", key(i), os.urandom(16_000))
                break
            except rille.DiskFull as error:
                if now() > began + 70:
                    leave(
                        1,
                        f"write {i} is refused for 70 s, with {sum(1 for _ in n0.scan('tile'))} live keys: {error}",
                    )
                time.sleep(1)
        if i % 5 == 4:
            assert n0.wait_replicated(receipt, timeout=20)
        if i >= 10:
            n0.delete("tile", key(i - 10))
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
leave(0, "400 tiles were written")
