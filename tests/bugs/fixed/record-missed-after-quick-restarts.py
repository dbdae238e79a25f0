#!/usr/bin/env python3
"""`all` records reach every application once and in order, and what is missed is a gap.

n0 writes a long-lived time-sensitive `all` type about 100 times a second. It is in range of n1 for 1.5 s, restarts cleanly, is in range
of n2 for 0.3 s, and restarts again. n1 and n2 meet alone for 3 s. n0 restarts once more and writes, and all three meet. Open and new
subscriptions on n1 and n2 are then checked. The times vary a little over `--rounds N` (10).
--control: n0 does not restart.
"""

import random
import sys
import time

import rille

from store_lab import CONTROL, Team, drain, verdict

rounds = int(sys.argv[sys.argv.index("--rounds") + 1]) if "--rounds" in sys.argv else 10


def faults(events, count):
    found, last, has_gap = [], -1, False
    for event in events:
        if not isinstance(event, rille.Record):
            has_gap = True
            continue
        number = int(event.payload)
        if number <= last:
            found.append(f"{number} after {last}")
        elif number > last + 1:
            found.append(f"{last + 1}..{number - 1} missed, {'with' if has_gap else 'WITHOUT'} a gap")
        last, has_gap = max(last, number), False
    return found + [f"nothing after {last} of {count}"] * (last < count - 1)


def play():
    team = Team(
        3, {"warning": {"policy": "all", "urgency": "time-sensitive", "expiry": "10m", "max_rate": 200}}
    )
    team.start(*team.names)
    time.sleep(2)
    opened, count = {name: team.client(name).subscribe("warning") for name in ("n1", "n2")}, 0

    def write(seconds):
        nonlocal count
        with team.client("n0") as client:
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                try:
                    client.write("warning", "", b"%d" % count)
                    count += 1
                except rille.OverRate:
                    pass
                time.sleep(0.008)

    def restart(*groups):
        team.groups()
        write(random.choice([0, 0, 0.005, 0.2]))
        if not CONTROL:
            team.restart("n0")
        team.groups(*groups)

    team.groups(["n0", "n1"])
    write(1.5)
    restart(["n0", "n2"])
    write(random.choice([0.3, 0.3, random.uniform(0.1, 0.8)]))
    restart(["n1", "n2"])
    write(random.choice([0, 0.3]))
    time.sleep(3)
    restart(["n1", "n2"])
    write(random.choice([0.005, 0.3]))
    team.groups(team.names)
    write(random.choice([0, 1]))
    time.sleep(6)
    found = []
    for name, subscription in opened.items():
        found += [f"{name}, open: {fault}" for fault in faults(drain(subscription), count)]
        found += [
            f"{name}, new: {fault}"
            for fault in faults(team.client(name).subscribe("warning", follow=False), count)
        ]
    team.end()
    print(count, "records:", found or "all came", flush=True)
    return bool(found)


failed = sum(play() for _ in range(rounds))
verdict(not failed, f"a teammate missed living records in {failed} of {rounds} rounds")
