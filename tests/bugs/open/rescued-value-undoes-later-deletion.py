#!/usr/bin/env python3
"""A value that is rescued from a deleted prefix comes back on a node that has since deleted or rewritten its key.

The lander writes 600 kB of tiles and deletes `a/`, out of range. The rover, whose clock is 20 minutes behind, writes `a/k`. The scout, as slow,
reads that and deletes the key (`--rewrite`: writes a reply). The rover meets the lander, and then the scout for two seconds.
Expected: the scout never gives the rover's value as the key's value again. With `--control` all clocks are right.
"""
# Variants: --rewrite

import os
import sys
import time

import lab
from values_lab import Team, need

KIND = "map.coarse"
team = Team(["lander", "rover", "scout"])
lander, rover, scout = team.nodes
rover.clock = scout.clock = 0 if lab.CONTROL else -1200
team.start()
at_lander, at_rover, at_scout = (node.client() for node in team.nodes)
team.groups([rover, scout])
for number in range(60):
    at_lander.write(KIND, f"b/{number}", os.urandom(10_000))
at_lander.delete_prefix(KIND, "a/")
at_lander.write(KIND, "end", b"x")
time.sleep(1)
at_rover.write(KIND, "a/k", b"old")
need(lambda: scout.value(KIND, "a/k") == b"old", 90, "the scout did not get the value")
team.groups()
time.sleep(1)
at_scout.write(KIND, "a/k", b"reply") if "--rewrite" in sys.argv else at_scout.delete(KIND, "a/k")
before = scout.value(KIND, "a/k")
team.groups([lander, rover])
need(lambda: rover.value(KIND, "end"), 90, "the rover did not get the lander's records")
time.sleep(2)
team.allowance[rover.index, scout.index] = 200_000
team.groups([rover, scout])
need(lambda: not team.links, 90, "the contact did not take place")
time.sleep(5)
read = at_scout.get(KIND, "a/k")
after = read.record and read.record.payload
lab.verdict(
    after != b"old",
    f"the scout read {before} after its own change, and {after} since the contact, with conflict {read.conflict}",
)
