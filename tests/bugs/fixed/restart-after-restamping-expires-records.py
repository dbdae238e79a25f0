#!/usr/bin/env python3
"""A node with a new disk saves a warning that lives for ten minutes, and meets b, which has it stamped again. Then its process
restarts cleanly, and it meets c while b is away. All clocks are right, and c has had a new disk earlier.

Expected (api.md "Expiry" and "When a wait expires"): a still delivers the warning, c gets it, and the wait for c says so.
`--control`: c has had no new disk, so nothing is stamped again. `--clock`: the same, but a's clock is a minute behind.
"""
# Variants: --clock

import sys
import time

import values_lab as lab

TYPE = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'
CLOCK = "--clock" in sys.argv

team = lab.Team("abc", lab.TYPES + TYPE)
a, b, c = team.start()
time.sleep(2)
if not (CLOCK or lab.CONTROL):
    c.kill(), c.wipe(), c.start()
    time.sleep(10)
a.client().write("warning", "", b"old")
for node in (b, c):
    node.client().subscribe("warning").next(timeout=10)
team.groups([b, c])
a.kill(), a.wipe()
a.clock = -60 if CLOCK else 0
a.start()
receipt = a.client().write("warning", "", b"rockfall")
team.groups([a, b])
if not a.client().wait_replicated(receipt, timeout=30):
    sys.exit(2)
time.sleep(3)
a.stop()
team.groups([a, c])
a.start()
is_received = a.client().wait_received(receipt, "c", timeout=30)
time.sleep(5)
has = [
    b"rockfall" in [getattr(e, "payload", 0) for e in lab.drain(n.client().subscribe("warning"))]
    for n in (a, c)
]
lab.verdict(is_received and all(has), f"wait_received: {is_received}; a and c deliver the warning: {has}")
