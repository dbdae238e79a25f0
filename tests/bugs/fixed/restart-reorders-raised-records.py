#!/usr/bin/env python3
"""A node on a new disk saves two warnings, restarts cleanly, and saves a third. c, which has no record of a's old disk,
carries them to b, which has one. a meets d, which has one too and has the versions raised. Then a restarts cleanly again,
and meets b. All clocks are right, and c has had a new disk earlier.

Expected: what b delivers of the warnings is in their order.
`--control`: a does not restart the second time. `--clock`: c has had no new disk, but a's clock is a minute behind.
"""

import sys
import time

import values_lab as lab

TYPE = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'
CLOCK = "--clock" in sys.argv


def warnings(node: lab.Node) -> list[bytes]:
    return [getattr(e, "payload", b"(gap)") for e in node.client().subscribe("warning", follow=False)]


team = lab.Team("abcd", TYPE + lab.TYPES)
a, b, c, d = team.start()
time.sleep(2)
if not CLOCK:
    c.kill(), c.wipe(), c.start()
    time.sleep(10)
team.groups([a, b, d])
a.client().write("warning", "", b"old")
lab.need(lambda: all(b"old" in warnings(node) for node in (b, d)), 10, "b and d get the old disk's warning")
team.groups()
a.kill(), a.wipe()
a.clock = -60 if CLOCK else 0
a.start()
a.client().write("warning", "", b"1")
a.client().write("warning", "", b"2")
a.stop(), a.start()
a.client().write("warning", "", b"3")
team.groups([a, c])
lab.need(lambda: {b"1", b"2", b"3"} <= set(warnings(c)), 20, "c gets the warnings")
team.groups([b, c])
time.sleep(8)
team.groups([a, d])
time.sleep(5)
if not lab.CONTROL:
    a.stop(), a.start()
team.groups([a, b])
time.sleep(6)
got = warnings(b)
numbers = [payload for payload in got if payload.isdigit()]
lab.verdict(numbers == sorted(set(numbers)), f"b delivers {got}")
