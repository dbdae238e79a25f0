#!/usr/bin/env python3
"""A node's later write beats its earlier ones, if the three conditions hold (promises.md: Which value wins).

n3 of four is taken for dead, and retired. n0 and later n2 get new disks, and the whole team meets for 7 s after each. n1 writes a key. Then n1 gets a new
disk, and the first node that it meets is n3, which has woken after all and has not heard that it is retired. n1 writes the key again, sleeps, and meets the team.
Expected: the later write wins. With `--control` n3 stays off. With `--awake` n1 does not sleep.
"""

import sys
import time

import claims_lab as c
import lab
from operator_lab import get, put

radio = c.Radio()
nodes = a, b, d, retired = c.team(4, radio=radio)
team = nodes[:3]
c.start(nodes)
retired.kill()
assert a.ask("retire", "n3", "--yes")["outcome"] == "retired"
for node in (a, d):
    node.kill()
    node.wipe()
    node.start()
    c.need(lambda: all(each.votes() and each.status().get("in_step") for each in team), 30, "no meeting")
    time.sleep(7)
put(b, "map.coarse", "k", "earlier")
c.need(lambda: get(a, "map.coarse", "k") == get(d, "map.coarse", "k") == "earlier", 10, "no replication")
b.kill()
b.wipe()
radio.split([a, d], [b, retired])
b.start()
if not c.CONTROL:
    retired.start()
    c.need(lambda: b.status().get("in_step"), 15, "n1 does not meet n3")
put(b, "map.coarse", "k", "later")
time.sleep(1)
if not c.CONTROL:
    retired.kill()
if "--awake" not in sys.argv:
    b.stop()
    b.start()
radio.heal()
c.need(lambda: b.votes() and b.status().get("in_step"), 30, "no last meeting")
values = lambda: [get(node, "map.coarse", "k") for node in team]
c.until(lambda: values() == ["later"] * 3, 15)
lab.verdict(values() == ["later"] * 3, f"n0, n1 and n2 end with {values()}")
