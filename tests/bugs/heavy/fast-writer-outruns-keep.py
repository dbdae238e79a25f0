#!/usr/bin/env python3
"""A duration in `keep` frees at most 8 MB a second, so the disk of a faster writer grows without bound. No fault is needed.

A camera's `none` type has `keep = "2s"`, and a program rewrites one key of it with 20 MB a second for 40 s. There is no budget.
Expected: 5 s after the last write the history has gone, and the log is under 200 MB. So it is with `--control`, which writes 5 MB a second for 160 s.
"""

import os
import time

import rille

import lab
from sizes_lab import kind, team

n0 = team(2, [kind("camera", "none", "key", keep="2s", compress=False)])[0].start()
client, image, began = rille.Client(n0.dir), os.urandom(500_000), time.monotonic()
for count in range(1, 1601):
    client.write("camera", "front", image)
    time.sleep(max(0, began + count / (10 if lab.CONTROL else 40) - time.monotonic()))
took = time.monotonic() - began
time.sleep(5)
size = lab.log_bytes(n0.dir) // 10**6
if size < 200 and took > 50 and not lab.CONTROL:
    lab.give_up("the disk is too slow")
lab.verdict(size < 200, f"800 MB were written in {took:.0f} s. 5 s later the log has {size} MB")
