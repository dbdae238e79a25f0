#!/usr/bin/env python3
"""A node keeps about 130 bytes for each key that an open want has given, even after the key's prefix is deleted. No fault is needed.

A program wants the prefix `day`, and reads all that comes. Each day has 150,000 keys, and ends with the deletion of its prefix.
Expected: the node's memory does not grow from day to day, as with `--control`, where the program subscribes instead.
"""

import subprocess
import time

import rille

import lab
from sizes_lab import fill, kind, level, memory_mb, team

n0, n1 = [node.start() for node in team(2, [kind("tile", "latest", "key")])]
words = ["sub", "tile"] if lab.CONTROL else ["want", "tile", "--prefix", "day"]
lab.started.append(subprocess.Popen([lab.RILLE, *words, "-n", n0.dir], stdout=subprocess.DEVNULL))
sizes = []
for day in range(6):
    fill(n0, "tile", (f"day{day}/{i:07}" for i in range(150_000)))
    lab.need(lambda: level(n0, n1), 1, "n1 lacks the tiles")
    time.sleep(3)
    rille.Client(n0.dir).delete_prefix("tile", f"day{day}/")
    time.sleep(12)
    sizes.append(memory_mb(n0))
lab.verdict(
    sizes[-1] - sizes[0] < 40, f"at the end of each day n0 took {sizes} MB, and n1 at last {memory_mb(n1)} MB"
)
