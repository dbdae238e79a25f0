#!/usr/bin/env python3
"""A prefix's deletion destroys the keys that a rover writes afterwards, if the rover's clock is behind.

The rover has no clock battery, so after a sleep its clock is 20 minutes behind. While it is away it writes a tile, the lander deletes
`sector-1/`, and it writes five more there. Expected: both nodes end with just those five, as conflicts. With `--control` its clock
is right, and they are values. With `--restart` the rover restarts once more before they meet.
"""
# Variants: --restart

import json
import sys
import time

import rille

import lab
import operator_lab as operator

SLOW = [] if lab.CONTROL else ["env", *(f"{name}={value}" for name, value in lab.skewed(-1200).items())]
LATER = [f"sector-1/new-{number}" for number in range(5)]

lander, rover = lab.team(2)
lander.start(), rover.start()
operator.put(lander, "map.coarse", "sector-1/seen", "old", "--replicated")
lander.stop(), rover.stop()

rover.start(*SLOW)
operator.put(rover, "map.coarse", "sector-1/unseen", "old")
rover.stop()
time.sleep(2)
lander.start()
lander.call("delete", "map.coarse", "--prefix", "sector-1/")
lander.stop()

rover.start(*SLOW)
client = rille.Client(rover.dir)
receipts = [client.write("map.coarse", key, b"new") for key in LATER]
if "--restart" in sys.argv:
    rover.stop()
    rover.start(*SLOW)
lander.start()
waits = [client.wait_replicated(receipt, timeout=30) for receipt in receipts]


def shown():
    words = [] if lab.CONTROL else ["--conflicts"]
    scans = (
        node.call("scan", "map.coarse", "--json", *words).stdout.splitlines() for node in (lander, rover)
    )
    return [[json.loads(line)["key"] for line in lines] for lines in scans]


lab.need(
    lambda: operator.get(rover, "map.coarse", "sector-1/seen") is None, 30, "the deletion did not arrive"
)
has_later = lab.until(lambda: shown() == [LATER] * 2, 20)
lab.verdict(has_later and all(waits), f"the lander and the rover show {shown()}; the waits gave {waits}")
