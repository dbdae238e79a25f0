#!/usr/bin/env python3
"""a writes a time-sensitive key twice. b gets the first value, and c both. a loses its disk, writes the key again, and meets b,
which has the value raised above the first. a restarts cleanly and meets c. Neither b nor c restarts.

Expected: every node gives the new value.
--control leaves the restart out. --long: the type lives for 25 s instead of 10 s, and c's value has expired by the meeting.
a's new clock is a minute behind. With --epoch all clocks are right, but b has had a new disk earlier.
"""

import sys
import time

import values_lab as lab

LONG, EPOCH = "--long" in sys.argv, "--epoch" in sys.argv
TYPE = f'[[type]]\nname = "order"\npolicy = "latest"\nurgency = "time-sensitive"\nexpiry = "{25 if LONG else 10}s"\n'

team = lab.Team("abc", lab.TYPES + TYPE)
a, b, c = team.start()
time.sleep(1)
if EPOCH:
    b.kill(), b.wipe(), b.start()
    time.sleep(10)
a.client().write("order", "gate", b"first")
time.sleep(1)
team.groups([a, c])
time.sleep(2)
a.client().write("order", "gate", b"second")
written = time.monotonic()
time.sleep(15 if LONG else 1)
team.groups()
a.kill(), a.wipe()
a.clock = 0 if EPOCH else -60
a.start()
writer = a.client()
receipt = writer.write("order", "gate", b"new")
team.groups([a, b])
time.sleep(2)
team.groups()
if "--control" not in sys.argv:
    a.stop(), a.start()
time.sleep(max(0, written + 27 - time.monotonic()) if LONG else 0.5)
team.groups([a, c])
time.sleep(2)
team.groups([a, b, c])
time.sleep(2)
records = {node.name: node.client().get("order", "gate").record for node in (a, b, c)}
values = {name: record and record.payload for name, record in records.items()}
received = writer.wait_received(receipt, "c", timeout=3)
lab.verdict(set(values.values()) == {b"new"}, f"{values}; wait_received for c: {received}")
