#!/usr/bin/env python3
"""`all` records reach every voter and member, and nothing owed is pruned (P3; roles.md: a promoted node "is owed what has not been pruned by then").

A relay is out of range while two voters claim tasks, write and prune. It is made a member. Only after that does a voter write findings,
until its budget is full of bytes that are "owed to n2". The new member comes into range. It should get every finding.
--wiped: it is promoted while in range, and later comes back with an emptied disk.
--control: it is an observer, and no relay, before its promotion.
"""
# Variants: --wiped

import sys
import time

import rille

from relays_lab import CONTROL, Team, until, verdict

is_wiped = "--wiped" in sys.argv
team = Team("voter:8 MiB", "voter:8 MiB", "observer" if CONTROL else "relay")
a, b, c = team.start()
assert a.client.claim("warm-up", timeout=30)
time.sleep(2)
if is_wiped:
    assert a.set_role(c, "member") == 0
else:
    team.groups([a, b])
for i in range(20):
    assert a.client.claim(f"a{i}", timeout=30) and b.client.claim(f"b{i}", timeout=30)
for i in range(60):
    a.put("tile", f"t{i}", 100_000)
time.sleep(5)
if is_wiped:
    c.stop()
    c.wipe()
    team.groups([a, b])
    c.start()
else:
    assert a.set_role(c, "member") == 0
assert until(lambda: a.role_of(c) == b.role_of(c) == "member", 20)
receipts = []
try:
    while True:
        receipts.append(a.put("finding", f"f{len(receipts)}", 100_000, patience=5))
except rille.DiskFull as refusal:
    print(refusal)
got = c.follow("finding")
team.everybody()
until(lambda: receipts[-1].key in got, 90)
records = len(got) - got.count(None)
answer = a.client.confirm(receipts[0], c.name, timeout=60).name
verdict(
    records == len(receipts),
    f"the {c.role()} got {records} of the {len(receipts)} findings written after its promotion; confirm for the first: {answer}",
)
