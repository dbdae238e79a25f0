"""A prefix's deletion destroys no later write of a slow clock (api.md), even if that was written before the upgrade.

The rover's clock is 20 minutes behind. Under 0.8.0 the lander deletes `sector-1/`, and the rover then writes five tiles there while it is away.
Both are upgraded, and meet. Expected: both end with those five, as conflicts. --control: they have had the new release from the start.
"""

import json
import os

import rille

import lab
import operator_lab as operator

SLOW = ["env", *(f"{name}={value}" for name, value in lab.skewed(-1200).items())]
LATER = [f"sector-1/new-{number}" for number in range(5)]

NEW = lab.RILLE
lab.RILLE = NEW if lab.CONTROL else os.environ["RILLE_08"]
lander, rover = lab.team(2)
lander.start(), rover.start()
operator.put(lander, "map.coarse", "sector-1/seen", "old", "--replicated")
lander.stop(), rover.stop()

lander.start()
lander.call("delete", "map.coarse", "--prefix", "sector-1/")
lander.stop()

rover.start(*SLOW)
client = rille.Client(rover.dir)
receipts = [client.write("map.coarse", key, b"new") for key in LATER]
lab.RILLE = NEW
rover.stop()
rover.start(*SLOW)
lander.start()
waits = [client.wait_replicated(receipt, timeout=30) for receipt in receipts]


def shown():
    scans = (
        node.call("scan", "map.coarse", "--json", "--conflicts").stdout.splitlines()
        for node in (lander, rover)
    )
    return [[json.loads(line)["key"] for line in lines] for lines in scans]


lab.need(
    lambda: operator.get(rover, "map.coarse", "sector-1/seen") is None, 30, "the deletion did not arrive"
)
has_later = lab.until(lambda: all(set(LATER) <= set(keys) for keys in shown()), 20)
lab.verdict(has_later and all(waits), f"the lander and the rover show {shown()}; the waits gave {waits}")
