#!/usr/bin/env python3
"""Pruning spares only living time-sensitive records, and writes are refused only for what must be kept.

A time-sensitive `all` type lives for a day, and n0 writes ONE record. The operator lowers the `expiry` to 2 s and restarts the nodes. n0 then
writes 40 records of 2 kB a second, within a `disk_budget` of 4 MiB. None is pruned, although all but the last 80 have expired: first bulk writes
and then poses are refused with DiskFull. A restart does not help: by the code it lasts until that one record's day is over.
--control: that one record is not written.
"""

import os
import time

import rille

from store_lab import CONTROL, MIB, Team, verdict


def types(expiry):
    return {
        "scan": {"policy": "all", "urgency": "time-sensitive", "expiry": expiry},
        "pose": {"policy": "latest", "urgency": "time-sensitive", "expiry": "2s"},
        "finding": {"policy": "all", "urgency": "mission-critical"},
    }


team = Team(2, types("24h"), rate=8_000_000, budget=4 * MIB)
team.start(*team.names)
time.sleep(3)
if not CONTROL:
    team.client("n0").write("scan", "", b"one")
team.edit(team.names, types("2s"))
team.restart(*team.names)
client, start, first = team.client("n0"), time.monotonic(), {}


def is_refused(kind, size):
    try:
        client.write(kind, "n0", os.urandom(size))
    except rille.DiskFull as error:
        if kind not in first:
            first[kind] = round(time.monotonic() - start)
            print(f"{first[kind]} s, {kind}: {error}")
        return True
    except rille.OverRate:
        pass
    return False


for step in range(2600):
    is_refused("scan", 2000)
    if step % 4 == 0:
        is_refused("pose", 60)
    if step % 40 == 0:
        is_refused("finding", 100)
    time.sleep(0.025)
team.restart("n0")
time.sleep(20)
still = [kind for kind, size in [("finding", 100), ("scan", 2000), ("pose", 60)] if is_refused(kind, size)]
verdict(
    not first,
    f"first DiskFull after so many seconds: {first}; still refused after a restart and 20 idle seconds: {still}",
)
