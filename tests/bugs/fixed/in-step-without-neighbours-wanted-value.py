#!/usr/bin/env python3
"""A full node says `in_step` for good, and gives an old value, beside a neighbour that shows a newer one. No fault is needed.

n1 is full. Out of its range, n2 fetches a new tile from n0, ahead of a backlog. n0 leaves, and n2 joins n1.
Expected: n1 gives the new tile, or `in_step` is false "while the node takes over 10 s to get what a neighbour has, as when it is full".
--control: there is no backlog, so the tile reaches n2 in its turn.
"""

import contextlib
import os
import time

import rille

import lab
from record_lab import kind, team

types = [
    kind("tile", "latest", "key"),
    kind("scan", "all", "key", priority=1, to=["n0", "n2"]),
    kind("own", "none", "key"),
]
radio, (n0, n1, n2) = team(3, types)
radio.groups([0, 1, 2])
n0.start(), n1.start("--disk-budget", "4MiB"), n2.start()
writer, full, asker = (rille.Client(node.dir) for node in (n0, n1, n2))
old = writer.write("tile", "crater", b"old")
lab.need(lambda: all(writer.wait_received(old, name, timeout=20) for name in ("n1", "n2")), 0, "no old tile")
lab.need(lambda: full.get("tile", "crater").in_step, 20, "n1 is never in step")
for size in (100_000, 5_000):
    with contextlib.suppress(rille.DiskFull):
        for number in range(1000):
            full.write("own", f"{size}/{number}", os.urandom(size))

radio.groups([0, 2])
time.sleep(3)
if not lab.CONTROL:
    writer.write_batch([("scan", str(number), os.urandom(50_000)) for number in range(100)])
    time.sleep(1)
    writer.write("tile", "ridge", os.urandom(20_000))
writer.write("tile", "crater", b"new" + os.urandom(20_000))
assert asker.fetch("tile", "crater", newer_than=old.version, timeout=30).payload.startswith(b"new")
radio.groups([1, 2])
time.sleep(40)
(value, in_step), theirs = full.get("tile", "crater"), asker.get("tile", "crater")[0]
lab.verdict(
    value.payload.startswith(b"new") or not in_step,
    f"after 40 s together, n2 gives {theirs.payload[:3]}, and n1 gives {value.payload[:3]} with in_step={in_step}",
)
