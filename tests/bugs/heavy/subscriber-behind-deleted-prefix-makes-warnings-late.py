#!/usr/bin/env python3
"""A subscriber that is behind when a prefix is deleted skips all its values in one step, in which the node does nothing else. No fault is needed.

n0 holds 1.5 million keys. Their prefix is deleted, and a program subscribes from the beginning.
Expected: no warning takes over 500 ms, as with `--control`, where it subscribes 25 s later.
"""

import time

import rille

import lab
from sizes_lab import Warnings, fill, kind, level, team

n0, n1 = [node.start() for node in team(2, [kind("tile", "latest", "key")])]
fill(n0, "tile", (f"day1/{i:07}" for i in range(1_500_000)))
lab.need(lambda: level(n0, n1), 1, "n1 lacks the tiles")
warnings = Warnings(n0, n1)
rille.Client(n0.dir).delete_prefix("tile", "day1/")
time.sleep(25 if lab.CONTROL else 0)
lab.drain(rille.Client(n0.dir).subscribe("tile"), 8)
seen = warnings.look()
lab.verdict(not (seen["slowest"] > 0.5 and seen["busy"][0] > 0.4), f"warnings: {seen}")
