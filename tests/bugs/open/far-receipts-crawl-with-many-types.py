#!/usr/bin/env python3
"""For two minutes, an idle team's status counts bytes as owed that have long arrived. No fault is needed.

Seven nodes hear each other on 1 Mbit/s, and an eighth hears only the seventh. Each writes one small record of each of 25 types, and all have all within seconds.
Expected: a minute later nothing is owed. --control: there are 6 types.
"""

import time

import rille

import lab
from record_lab import kind, team

kinds = [f"t{number}" for number in range(6 if lab.CONTROL else 25)]
radio, nodes = team(8, [kind(name, "all", "mission-critical") for name in kinds])
radio.groups(nodes[:7], nodes[6:])
clients = [rille.Client(node.start().dir) for node in nodes]
time.sleep(5)
for client in clients:
    client.write_batch([(name, "", b"x") for name in kinds])
has_all = lambda client: len(list(client.subscribe(kinds, follow=False))) == 8 * len(kinds)
lab.need(lambda: all(map(has_all, clients)), 30, "the records do not arrive")
debts = lambda: [peer for client in clients for peer in client.status().peers if peer.owed_mission_critical]
left = [] if lab.until(lambda: not debts(), 60, 1) else debts()
lab.verdict(
    not left,
    f"{len(left)} debts of {sum(it.owed_mission_critical for it in left)} bytes are left: { {it.blocked for it in left} }",
)
