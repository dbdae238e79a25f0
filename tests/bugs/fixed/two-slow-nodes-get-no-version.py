#!/usr/bin/env python3
"""Connected nodes get versions of a key that is being rewritten, also if two of them are slow.

a rewrites one map of 100 kB every 1.5 s. b hears it well. c and d lose half of all frames. After the first 30 s,
each of c and d must get some version in 45 s. `--control`: only c is slow. `--apart`: c and d do not hear each other.
"""

import os
import sys
import threading
import time

import values_lab as lab

team = lab.Team("abcd", broadcast=True)
a, b, c, d = team.start()
team.losses = {pair: 0.5 for pair in team.links if c.index in pair or d.index in pair and not lab.CONTROL}
if "--apart" in sys.argv:
    team.groups([a, b, c], [a, b, d])
writer, began, got = a.client(), time.monotonic(), {"c": [], "d": []}


def follow(node) -> None:
    for _ in node.client().subscribe("map.coarse"):
        got[node.name].append(round(time.monotonic() - began))


for node in (c, d):
    threading.Thread(target=follow, args=(node,), daemon=True).start()
while time.monotonic() < began + 75:
    writer.write("map.coarse", "whole", os.urandom(100_000))
    time.sleep(1.5)
sent = sum(team.passed[i, c.index] for i in (a.index, b.index, d.index))
lab.verdict(
    all(times and times[-1] > 30 for times in got.values()),
    f"versions came at these seconds: { ({k: v[:12] for k, v in got.items()}) }; c heard {sent} bytes",
)
