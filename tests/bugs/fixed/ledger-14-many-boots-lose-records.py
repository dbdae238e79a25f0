#!/usr/bin/env python3
"""`all` records reach every application exactly once and in order, and what is missed is a gap.

A time-sensitive `all` type lives for an hour. Out of n1's range, n0 writes 300 records, and then one in each of 34 more boots (`--boots N`), with
clean stops. Then n1 comes into range. The manual allows "late or twice". But n1's open subscription never gets the first 300 records, and no gap.
--control: 20 boots.
"""

import os
import sys
import time

import rille

from store_lab import CONTROL, Team, drain, verdict

boots = 20 if CONTROL else int(sys.argv[sys.argv.index("--boots") + 1]) if "--boots" in sys.argv else 34
team = Team(2, {"warning": {"policy": "all", "urgency": "time-sensitive", "expiry": "1h"}})
team.start(*team.names)
time.sleep(6)
team.groups()
opened, count = team.client("n1").subscribe("warning"), 0
for records in [300] + [1] * boots:
    team.restart("n0")
    with team.client("n0") as client:
        for _ in range(records):
            client.write("warning", str(count), os.urandom(40))
            count += 1
            time.sleep(0.012)
team.groups(team.names)


def judge(events):
    numbers = [int(event.key) for event in events if isinstance(event, rille.Record)]
    last, has_gap, silent = -1, False, 0
    for number in [int(event.key) if isinstance(event, rille.Record) else None for event in events] + [count]:
        if number is not None:
            silent += 0 if has_gap else len(set(range(last + 1, number)) - set(numbers))
            last = max(last, number)
        has_gap = number is None
    wrong = sum(number <= max(numbers[:place]) for place, number in enumerate(numbers) if place)
    return (
        not wrong and not silent,
        f"{len(set(numbers))} ({silent} missed without a gap, {wrong} late or twice, {len(events) - len(numbers)} gaps)",
    )


(open_holds, of_open), (new_holds, of_new) = (
    judge(drain(opened, 10)),
    judge(list(team.client("n1").subscribe("warning", follow=False))),
)
verdict(
    open_holds and new_holds,
    f"of {count} living records from {boots + 1} boots, an open subscription got {of_open}, and a new one {of_new}",
)
