#!/usr/bin/env python3
"""A relay carries every type, and goes on forwarding when it is full (roles.md). `all` records arrive once links allow (P3).

Voter, relay (4 MiB), voter, in a line. One voter writes 6 MB of `latest` map values of key urgency, and then ten findings of 1 kB, which are
`all` and mission-critical. Both links stay up. The manual says that the relay needs room for the values, so only the findings are judged.
--control: 1 MB of values.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "relay:4 MiB", "voter")
team.line(*team.nodes)
a, relay, b = team.start()
assert a.client.claim("warm-up", timeout=30)
values = 10 if CONTROL else 60
for i in range(values):
    a.put("map", f"m{i}", 100_000)
until(lambda: len(b.keys("map")) == values, 25, 1)
for i in range(10):
    a.put("finding", f"f{i}", 1000)
started = time.monotonic()
holds = until(lambda: len(b.keys("finding")) == 10, 120, 1)
print("problems at the voters:", a.problems(), b.problems(), "\nat the relay:", relay.problems())
verdict(
    holds,
    f"after {time.monotonic() - started:.0f} s the far voter has {len(b.keys('finding'))} of 10 findings, and {len(b.keys('map'))} of {values} values",
)
