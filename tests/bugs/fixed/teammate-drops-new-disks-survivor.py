#!/usr/bin/env python3
"""A node on a new disk saves a warning that lives for ten minutes, restarts cleanly, and saves a second one. c, which has no
record of a's old disk, carries both to b, which has one. Then all three meet. All clocks are right, and c has had a new disk earlier.

Expected: b delivers both warnings, and `wait_received` for b is true only of those.
`--control`: a does not restart. `--clock`: c has had no new disk, but a's clock is a minute behind.
"""

import sys
import time

import values_lab as lab

TYPE = '[[type]]\nname = "warning"\npolicy = "all"\nurgency = "time-sensitive"\nexpiry = "600s"\n'
CLOCK = "--clock" in sys.argv


def warnings(node: lab.Node) -> list[bytes]:
    return [getattr(e, "payload", b"(gap)") for e in node.client().subscribe("warning", follow=False)]


team = lab.Team("abc", lab.TYPES + TYPE)
a, b, c = team.start()
time.sleep(2)
if not CLOCK:
    c.kill(), c.wipe(), c.start()
    time.sleep(10)
team.groups([a, b])
a.client().write("warning", "", b"old")
lab.need(lambda: b"old" in warnings(b), 10, "b gets the old disk's warning")
team.groups()
a.kill(), a.wipe()
a.clock = -60 if CLOCK else 0
a.start()
receipt = a.client().write("warning", "", b"rockfall")
if not lab.CONTROL:
    a.stop(), a.start()
a.client().write("warning", "", b"dust")
team.groups([a, c])
lab.need(lambda: {b"rockfall", b"dust"} <= set(warnings(c)), 20, "c gets both warnings")
team.groups([b, c])
time.sleep(8)
team.join()
is_received = a.client().wait_received(receipt, "b", timeout=30)
lab.until(lambda: b"rockfall" in warnings(b), 10)
got = warnings(b)
lab.verdict({b"rockfall", b"dust"} <= set(got), f"wait_received of rockfall: {is_received}; b delivers {got}")
