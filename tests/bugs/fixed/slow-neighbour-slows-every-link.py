"""On a mesh that routes by itself, the base is 20 Mbps from a near rover, and both are 1 Mbps from a far one.

The near rover has a backlog for both. The base must get it several times as fast as the far rover, which still gets some.
With `--control` the far rover is off.
"""

import os
import sys
import time

import rille

from air_lab import Air, received
from lab import verdict

TEAM = """
node = [
  { name = "near", address = "10.0.0.1" },
  { name = "base", address = "10.0.0.2" },
  { name = "far", address = "10.0.0.3" },
]
type = [{ name = "map", policy = "all", urgency = "key" }]
radio = { rate_bps = 20_000_000 }
transport = { kind = "unicast", interface = "wlan0" }
"""
SIZE = 15_000_000

air = Air(3)
air.speeds[frozenset((1, 2))] = (20e6, 0.00015)
near, base, *others = air.start(TEAM, *["near", "base", "far"][: 2 if "--control" in sys.argv else 3])
client, start = rille.Client(near.dir), time.monotonic()
for _ in range(20):
    client.write("map", "k", os.urandom(1_000_000))
while (crossed := received(base)) < SIZE and time.monotonic() < start + 60:
    time.sleep(0.2)
taken, slowly = time.monotonic() - start, [received(far) for far in others]
verdict(
    crossed > 0 and all(0 < size * 3 < crossed for size in slowly),
    f"In {taken:.1f} s the base got {crossed} bytes, and the far rover {slowly}",
)
