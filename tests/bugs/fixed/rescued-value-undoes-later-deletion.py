#!/usr/bin/env python3
"""Values that are rescued from deleted prefixes come back as values on a node that has since deleted or rewritten their keys.

Out of range, the lander writes 100 kB of tiles and deletes 20 prefixes. The rover, whose clock is 20 minutes behind, writes a key under each. The scout, as slow,
reads those and deletes them (`--rewrite`: writes replies). The rover meets the lander, and then the scout, until the link drops.
Expected: the scout never gives the rover's values as values again. With `--control` all clocks are right.
"""
# Variants: --rewrite

import os
import sys
import time

import lab
from values_lab import Team, need, until

KIND = "map.coarse"
PREFIXES = [f"sector-{number}/" for number in range(int(os.environ.get("PREFIXES", 20)))]
team = Team(["lander", "rover", "scout"])
lander, rover, scout = team.nodes
rover.clock = scout.clock = 0 if lab.CONTROL else -1200
team.start()
at_lander, at_rover, at_scout = (node.client() for node in team.nodes)


def old():
    return [record.key for record in at_scout.scan(KIND) if record.payload == b"old"]


team.groups([rover, scout])
for number in range(10):
    at_lander.write(KIND, f"b/{number}", os.urandom(10_000))
for prefix in PREFIXES:
    at_lander.delete_prefix(KIND, prefix)
at_lander.write(KIND, "end", b"x")
time.sleep(1)
for prefix in PREFIXES:
    at_rover.write(KIND, f"{prefix}k", b"old")
need(lambda: len(old()) == len(PREFIXES), 90, "the scout did not get the values")
team.groups()
time.sleep(1)
for key in old():
    at_scout.write(KIND, key, b"reply") if "--rewrite" in sys.argv else at_scout.delete(KIND, key)
assert not old()
team.groups([lander, rover])
need(lambda: rover.value(KIND, "end"), 90, "the rover did not get the lander's records")
time.sleep(2)
team.groups([rover, scout])
until(lambda: old() or scout.value(KIND, "end"), 90, 0.01) or lab.give_up("the contact did not take place")
team.groups()
time.sleep(5)
lab.verdict(
    not old(),
    f"5 s after the contact, the scout gives {len(old())} of {len(PREFIXES)} values that it had replaced",
)
