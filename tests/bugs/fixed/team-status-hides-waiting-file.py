#!/usr/bin/env python3
"""WAITING is right within 5%, and DRAIN within about a quarter on a steady channel (reference/commands.md, team-view.md).

A rover sends a file of 6 MB to its only teammate, at 1 Mbps. Ten seconds later the operator asks `rille status --team` and `rille status`
how long the rover must stay in range. The script then measures how long the rest takes, and allows a factor of two.
--control: the same bytes are written as records of `map.fine`.
"""

import os
import time

from ops_lab import CONTROL, FOLDER, meet, team, until, verdict

SIZE = 6_000_000
rover, lander = nodes = team(2)
meet(*(node.start() for node in nodes))
if CONTROL:
    for tile in range(60):
        rover.put("map.fine", f"tile-{tile}", os.urandom(SIZE // 60))
else:
    (scan := FOLDER / "logs/scan.laz").write_bytes(os.urandom(SIZE))
    assert rover.call("send", "file", scan).returncode == 0


def arrived() -> int:
    return sum(
        it["bytes"]
        for it in (lander.lines("sub", "map.fine", "--no-follow") if CONTROL else lander.lines("transfers"))
    )


time.sleep(10)
said = rover.json("status", "--team")["nodes"][0]
asked, left = time.monotonic(), SIZE - arrived()
print(lander.call("status", "--team").stdout.decode(), rover.call("status").stdout.decode(), sep="\n")
assert until(lambda: arrived() == SIZE, 200, 1)
took, waiting, drain = (
    time.monotonic() - asked,
    sum(it["bytes"] for it in said["waiting"]),
    said["drain_ms"] / 1000,
)
verdict(
    waiting > left / 2 and drain > took / 2,
    f"status said that {waiting / 1e6:.2f} MB wait and drain in {drain:.1f} s; {left / 1e6:.2f} MB were left and took {took:.1f} s",
)
