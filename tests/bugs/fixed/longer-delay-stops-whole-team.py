#!/usr/bin/env python3
"""`all` records reach every peer once links allow (P3), and a radio's trouble costs only its own links.

Four nodes share 1 Mbps. `a` has a backlog of maps, and writes a finding of 2 kB every 2 s. Then the frames to and from `d` alone
take 400 ms longer, for good, as when its packets take another route. None is lost. `a` and `b` keep their clean link, yet maps
stop between them, and mission-critical findings fall ever further behind.

--control: `d` has the same delay from the start.
--unicast: the same without broadcast.   --long: watch for 270 s instead of 40.
"""
# Variants: --unicast

import sys
import time

from radios_lab import CONTROL, MESH, Air, need, now, verdict, wait

DELAY, SPAN = 0.4, 270 if "--long" in sys.argv else 40
air = Air("a", "b", "c", "d")
air.add("wlan0")
a, b, c, d = nodes = air.init(
    '[radio]\nrate_bps = 1_000_000\n[transport]\nkind = "unicast"\n' if "--unicast" in sys.argv else MESH
)
air.set("wlan0", "d", delay=DELAY * CONTROL)
for node in nodes:
    node.start()
maps, findings = b.watch("map.fine"), b.watch("finding")
for _ in range(SPAN * 5 + 200):
    a.write("map.fine", size=25_000)
need(wait(lambda: maps and all(a.links().values()), 20), "the team does not meet")
count = len(maps)
time.sleep(10)
before = (len(maps) - count) * 200 / 10
need(before > 100, f"only {before} kbit/s before the change")

air.set("wlan0", "d", delay=DELAY)
time.sleep(15)
count, end, written = len(maps), now() + SPAN, 0
while now() < end:
    a.write("finding", size=2000)
    written += 1
    time.sleep(2)
after = (len(maps) - count) * 200 / SPAN
print(a.call("status").stdout.split("TYPE ")[0])
verdict(
    after > before / 4,
    f"maps from a to b: {before:.0f} kbit/s before, {after:.0f} from 15 to {15 + SPAN} s after; b has {len(findings)} of {written} findings",
)
