#!/usr/bin/env python3
"""Connected nodes converge (P4), and a full relay goes on forwarding.

Voter, relay (4 MiB), voter, in a line. 4.5 MB of `latest` values should cross.
--control: 1 MB.
"""

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "relay:4 MiB", "voter")
a, relay, b = team.nodes
team.line(a, relay, b)
team.start()
count = 10 if CONTROL else 45
for i in range(count):
    a.put("map", f"m{i}", 100_000)
verdict(
    until(lambda: len(b.keys("map")) == count, 90, 1),
    f"the far voter has {len(b.keys('map'))} of {count} values",
)
