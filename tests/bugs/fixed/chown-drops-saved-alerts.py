#!/usr/bin/env python3
"""Of `chown -R` after a crash and of moving a directory, recovery.md says: "Nothing is lost by them."

The types "alert" (`all`) and "state" (`latest`) are time-sensitive, and live 20 minutes.
1. n0 is out of range, and saves three records of each.
2. Its process is killed. Its directory gets `chown -R`, as from a container's entry point, and it starts again.
   With --move it is stopped cleanly, and its directory is renamed.
3. The team meets, and n0 writes a last alert.

The teammates must get all six records, which are seconds old.
--control: no `chown -R`.
"""
# Variants: --move

import os
import sys
import time

from ops_lab import CONTROL, meet, run, team, until, verdict

TYPE = '\n[[type]]\nname = "{}"\npolicy = "{}"\nurgency = "time-sensitive"\nexpiry = "20m"\n'
rover, other, lander = nodes = team(
    3, edit=lambda text: text + TYPE.format("alert", "all") + TYPE.format("state", "latest")
)
meet(*(node.start() for node in nodes))
time.sleep(6)
other.stop(), lander.stop()
saved = {(kind, f"k{count}") for kind in ("alert", "state") for count in range(3)}
for kind, key in sorted(saved):
    rover.put(kind, key, "x")

if "--move" in sys.argv:
    rover.dir = rover.stop().dir.rename(rover.dir.with_name("moved"))
else:
    rover.kill()
    time.sleep(0.1)
    if not CONTROL:
        run("chown", "-R", f"{os.getuid()}:{os.getgid()}", rover.dir)
meet(*(node.start() for node in nodes))
time.sleep(8)
rover.put("alert", "last", "x", "--replicated")


def got(node) -> list[tuple]:
    return [(it["type"], it.get("key", "(gap)")) for it in node.lines("sub", "alert", "state", "--no-follow")]


until(lambda: saved <= set(got(lander)), 15)
print("n0 itself gives", got(rover))
verdict(
    saved <= set(got(lander)),
    f"n2 gets {len(saved & set(got(lander)))} of the 6 saved records: {got(lander)}",
)
