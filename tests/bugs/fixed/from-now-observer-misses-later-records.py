#!/usr/bin/env python3
"""With `--from-now` an observer "gets the current values and all later records" (roles.md).

The observer starts beside two voters, subscribes, and has their current value, so they have met. A second later each voter writes its first
five findings and five tiles of 10 kB since it started. The observer should get all 20. This is tried with up to five teams.
--control: the voters write 8 s after the meeting.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

for attempt in range(1, 6):
    a, b, laptop = Team("voter", "voter", "observer", rate_bps=1_000_000).nodes
    a.start(), b.start()
    assert a.client.wait_replicated(a.put("plan", "route"), timeout=30)
    time.sleep(2)
    laptop.start("--from-now")
    got = laptop.follow(["finding", "tile"])
    assert until(lambda: laptop.keys("plan"), 20, 0.05)
    time.sleep(8 if CONTROL else 1)
    for i in range(5):
        for node in (a, b):
            for kind in ("finding", "tile"):
                node.put(kind, f"{node.name}-{kind}-{i}", 10_000)
    holds = until(lambda: len(got) - got.count(None) == 20, 30)
    if not holds:
        break
    for node in (a, b, laptop):
        node.kill()
verdict(
    holds,
    f"team {attempt}: the observer got {len(got) - got.count(None)} of 20 records written after the meeting, and {got.count(None)} gaps",
)
