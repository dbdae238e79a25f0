#!/usr/bin/env python3
"""An observer gets what has not been pruned, and a gap for the rest (roles.md). `in_step` means that it has had each value
that a neighbour had (api.md).

Two voters without a budget, and an observer with 4 MiB. A voter writes one `all` record of 6 MiB, which is accepted, and then ten small ones.
The observer should get the small ones, after the large one or a gap for it. A refusal of the large write passes too.
--latest: the same with a `latest` type.
--control: the large record has 512 KiB.
"""
# Variants: --latest

import sys
import time

import rille

from relays_lab import CONTROL, Team, until, verdict

kind = "map" if "--latest" in sys.argv else "tile"
a, b, laptop = Team("voter", "voter", "observer:4 MiB").start()
assert laptop.client.claim("warm-up", timeout=30)
a.put(kind, "first")
assert until(lambda: laptop.keys(kind), 20)
try:
    a.put(kind, "large", 512 << 10 if CONTROL else 6 << 20)
except rille.TooLarge:
    verdict(True, "the large record was refused")
for i in range(10):
    last = a.put(kind, f"small-{i}")
assert a.client.wait_received(last, b.name, timeout=60)
time.sleep(5)
for i in range(10):
    b.put("finding", f"small-{i}")
    b.put("plan", f"small-{i}")
count = lambda kind: sum(key.startswith("small") for key in laptop.keys(kind))
holds = until(lambda: count(kind) == count("finding") == count("plan") == 10, 90, 1)
print(laptop.text("status"))
read = laptop.client.get("map" if kind == "map" else "plan", "small-9")
verdict(
    holds,
    f"the observer has {count(kind)} of 10 later records of that type, {count('finding')} of 10 findings and {count('plan')} of 10 plans; "
    f"a read gives a value: {read.record is not None}, in_step: {read.in_step}",
)
