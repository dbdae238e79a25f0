#!/usr/bin/env python3
"""An unread cursor that has filled its node stops only its own types (limits.md).

Two connected nodes have 4 MiB each. n1 has a named cursor on "report" that nobody reads. n0 writes reports until it is refused. After that
neither node can write any other type of the same urgency, `all` or `latest`, although no cursor has those.
--control: there is no cursor.
"""

import os
import time

import rille

from store_lab import CONTROL, MIB, Team, verdict

policies = {"report": "all", "finding": "all", "plan": "latest"}
team = Team(
    2,
    {kind: {"policy": policy, "urgency": "mission-critical"} for kind, policy in policies.items()},
    rate=8_000_000,
    budget=4 * MIB,
)
team.start(*team.names)
time.sleep(11)
clients = {name: team.client(name) for name in team.names}
if not CONTROL:
    clients["n1"].subscribe("report", cursor="forgotten", follow=False).close()


def is_taken(name, kind, size):
    for _ in range(20):
        try:
            return bool(clients[name].write(kind, "x", os.urandom(size)))
        except rille.DiskFull as error:
            last = error
            time.sleep(0.75)
    print(f"{name}, {kind}: {last}")
    return False


all(is_taken("n0", "report", 5000) for _ in range(1600))
stopped = [
    f"{kind} on {name}"
    for name in team.names
    for kind in ("finding", "plan")
    if not is_taken(name, kind, 6000)
]
verdict(not stopped, f"other types that are refused for 15 s: {stopped}")
