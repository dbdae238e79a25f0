#!/usr/bin/env python3
"""`all` records reach every application in the origin's order (P3).

The rover writes 1,000 findings, and both teammates confirm them. It gets a new disk, is refilled, and writes 1,000 more. Nobody is ever absent, and
nothing is lost. A subscriber that starts later on the lander gets the two halves shuffled together.
--control: the rover only restarts.
"""

import time
from itertools import pairwise

import rille

from files_lab import CONTROL, Team, need, verdict

rover, lander, mule = Team("rover", "lander", "mule").start()
client = rille.Client(rover.dir)


def write(first: int) -> None:
    last = client.write_batch([("finding", str(first + it), b"x" * 50) for it in range(1000)])[-1]
    assert all(client.wait_received(last, name, timeout=30) for name in ("lander", "mule"))


def read(node) -> list[int]:
    return [
        int(it.key)
        for it in rille.Client(node.dir).subscribe("finding", follow=False)
        if isinstance(it, rille.Record)
    ]


write(0)
rover.stop()
if not CONTROL:
    rover.wipe()
rover.start()
need(lambda: len(read(rover)) == 1000, 30, "the rover is refilled")
time.sleep(6)
write(1000)
time.sleep(6)
got = read(lander)
jumps = [pair for pair in pairwise(got) if pair[1] != pair[0] + 1]
verdict(
    got == list(range(2000)),
    f"the lander's replay has {len(got)} of 2000 findings, from {got[0]}, with the jumps {jumps}",
)
