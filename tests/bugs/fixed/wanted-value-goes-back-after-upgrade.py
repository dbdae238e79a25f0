#!/usr/bin/env python3
"""No reader goes back (P4), and once a team is upgraded "the later write of a key wins, whichever release made it" (deployment.md).

A team of three is upgraded from 0.5.0, robot by robot.
1. n1 is upgraded, and writes the tile "site". It then sleeps.
2. Three seconds later n0, still on 0.5.0, writes 3 MB of other tiles and then "site". It is upgraded, and so is n2.
3. n2 fetches "site" ahead of the backlog, and reads n0's later value.
4. n0 goes to sleep, and n1 wakes. n2 goes on reading "site" for 20 s.

n2 must never read n1's earlier value after n0's later one. With --delete, n1 deletes the key where it wrote it.
--control: n0 is upgraded before it writes.
"""
# Variants: --delete

import os
import sys
import time

from ops_lab import CONTROL, RILLE, meet, program, team, verdict

late, early, reader = nodes = team(3, binary=program("RILLE_05"))
meet(*(node.start() for node in nodes))
time.sleep(2)
reader.stop()
early.stop().start(RILLE)
if "--delete" in sys.argv:
    assert early.call("delete", "map.coarse", "site").returncode == 0
else:
    early.put("map.coarse", "site", "earlier")
early.stop()
if CONTROL:
    late.stop().start(RILLE)
time.sleep(3)
for tile in range(30):
    late.put("map.coarse", f"tile-{tile}", os.urandom(100_000))
late.put("map.coarse", "site", "later")
late.stop().start(RILLE)
reader.start(RILLE)
assert reader.get("map.coarse", "site", "--fetch", "--timeout", "15s") == "later"
assert reader.get("map.coarse", "site") == "later"

late.stop()
early.start()
reads, began = [("later", 0.0)], time.monotonic()
while time.monotonic() - began < 20:
    if (value := reader.get("map.coarse", "site")) not in (reads[-1][0], "(refused)"):
        reads.append((value, time.monotonic() - began))
    time.sleep(0.1)
verdict(len(reads) == 1, "n2 reads " + ", then ".join(f"{value!r} from {at:.1f} s" for value, at in reads))
