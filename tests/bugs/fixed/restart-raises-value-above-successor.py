#!/usr/bin/env python3
"""A node on a new disk writes "go" and a pose, and meets its team, which has both raised. Fifteen seconds later it stops cleanly.
b reads "go", writes "stop", and has that replicated. The node starts, writes a pose, and comes back in range. All clocks are right,
and c has had a new disk earlier.

Expected: "stop" wins on every node, since its writer had seen "go".
`--control`: a writes no pose before the first meeting. `--clock`: c has had no new disk, but a's clock is a minute behind until it stops.
"""

import sys
import time

import values_lab as lab

TYPE = '[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "600s"\n'
CLOCK = "--clock" in sys.argv

team = lab.Team("abc", TYPE + lab.TYPES)
a, b, c = team.start()
time.sleep(2)
if not CLOCK:
    c.kill(), c.wipe(), c.start()
    time.sleep(10)
a.client().write("pose", "", b"old")
time.sleep(1)
team.groups([b, c])
a.kill(), a.wipe()
a.clock = -60 if CLOCK else 0
a.start()
a.client().write("order", "gate", b"go")
if not lab.CONTROL:
    a.client().write("pose", "", b"here")
team.join()
lab.need(lambda: all(node.value("order", "gate") == b"go" for node in (a, b, c)), 10, "all read go")
time.sleep(15)
a.stop()
team.groups([b, c])
client = b.client()
seen = client.get("order", "gate").record
receipt = client.write("order", "gate", b"stop")
lab.need(lambda: client.wait_replicated(receipt, timeout=10), 0, "stop is replicated")
time.sleep(2)
a.clock = 0
a.start()
a.client().write("pose", "", b"there")
team.join()
time.sleep(6)
values = [node.client().get("order", "gate").record for node in (a, b, c)]
lab.verdict(
    all(value and value.payload == b"stop" for value in values),
    f"b saw {seen.payload} at {seen.version:#x} and wrote stop at {receipt.version:#x}; "
    f"a, b and c read {[value and (value.payload, hex(value.version)) for value in values]}",
)
