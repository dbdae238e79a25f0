#!/usr/bin/env python3
"""A want for a prefix holds its sender to about 1,000 values a second, and the sender's other key records wait, for every teammate. No fault is needed.

Three nodes have a unicast network of 20 Mbit/s. n1 wants a prefix. n0 writes 30,000 tiles of 16 bytes under it, and then an image of 2 MB.
Expected: the image reaches n2 within 15 s. All of this needs 3 s of air, and takes that long with `--control`, where nobody wants anything.
With `--auto` the rate is the default one.
"""

import os
import subprocess
import sys
import time

import rille

import lab
from sizes_lab import busy, kind, team

rate = "" if "--auto" in sys.argv else "rate_bps = 20_000_000"
n0, n1, n2 = nodes = team(3, [kind("tile", "latest", "key"), kind("image", "all", "key")], radio=rate)
client = rille.Client([node.start() for node in nodes][0].dir)
lab.need(
    lambda: client.wait_received(client.write("image", "", os.urandom(3_000_000)), "n2", timeout=60),
    1,
    "no link",
)
if not lab.CONTROL:
    words = [lab.RILLE, "want", "tile", "--prefix", "day/", "-n", n1.dir]
    lab.started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
time.sleep(3)

began, before = time.monotonic(), busy(n0.process.pid)
for first in range(0, 30_000, 500):
    tile = client.write_batch([("tile", f"day/{i:07}", os.urandom(16)) for i in range(first, first + 500)])[
        -1
    ]
client.wait_received(client.write("image", "", os.urandom(2_000_000)), "n2", timeout=200)
image = time.monotonic() - began
client.wait_received(tile, "n1", timeout=60)
tiles, work = time.monotonic() - began, busy(n0.process.pid) - before
lab.verdict(
    image < 15,
    f"n2 had the image after {image:.1f} s, and n1 the tiles after {tiles:.1f} s. n0 worked for {work:.1f} s",
)
