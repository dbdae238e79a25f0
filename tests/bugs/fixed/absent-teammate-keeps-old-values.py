#!/usr/bin/env python3
"""While one teammate is away, a writer keeps its rewritten and deleted values, until it refuses writes.

Of three nodes with budgets of 64 MiB, n2 is off. Each day n0 rewrites a map of 12,000 small keys, and waits until n1 has it.
With `--prefixes` each day's map is new, and is then deleted in two halves. With `--restart` n0 restarts just after that.
Expected: every day's map is taken, and n0's disk ends with just the last, as with `--control`, where n2 stays on. n2 then gets that.
"""
# Variants: --prefixes, --prefixes --restart

import json
import os
import subprocess
import sys

import rille

import lab
from store_lab import CONTROL, MIB, Team, verdict

DAYS, KEYS, SIZE = 4, 6000, 100
team = Team(3, {"map": dict(policy="latest", urgency="key")}, rate=1_000_000_000, budget=64 * MIB)
team.start(*team.names)
client = team.client("n0")
lab.need(
    lambda: client.wait_received(client.write("map", "hello", b""), "n2", timeout=20), 1, "n2 is not in reach"
)
if not CONTROL:
    team.stop("n2")


def write(keys, payload):
    try:
        return client.write_batch([("map", key, payload + os.urandom(SIZE)) for key in keys])[-1]
    except rille.DiskFull:
        return None


for day in range(DAYS):
    halves = [f"{day if '--prefixes' in sys.argv else 0}/{half}/" for half in ("north", "south")]
    keys = [f"{half}{number}" for half in halves for number in range(KEYS)]
    if not (receipt := lab.until(lambda: write(keys, bytes([day])), 30, 0.5)):
        verdict(False, f"on day {day} n0 takes {team.used('n0')} bytes, and refuses the map for 30 s")
    lab.need(lambda: client.wait_received(receipt, "n1", timeout=60), 1, "n1 lacks the map")
    if "--prefixes" in sys.argv and day < DAYS - 1:
        receipts = [client.delete_prefix("map", half) for half in halves]
        if "--restart" in sys.argv:
            team.restart("n0")
        lab.need(lambda: client.wait_received(receipts[-1], "n1", timeout=60), 1, "n1 lacks the deletions")


def held():
    """The values on n0's disk, current or not."""
    lines = subprocess.check_output([team.rille, "export", team.dir("n0"), "--type", "map"]).splitlines()
    return sum("deleted" not in json.loads(line) for line in lines)


if not lab.until(lambda: held() == len(keys) + 1, 45, 1):
    verdict(False, f"n0 holds {held()} values for {len(keys) + 1} keys")

if not CONTROL:
    team.start("n2")
late = team.client("n2")


def has_last_map():
    values = [record for record in late.scan("map") if record.key != "hello"]
    return len(values) == len(keys) and all(record.payload[0] == DAYS - 1 for record in values)


verdict(lab.until(has_last_map, 60, 1), f"{DAYS} maps were taken, and n2 is to have just the last")
