#!/usr/bin/env python3
"""When a relay "is full of records for a node that is away, it keeps most of them, and goes on forwarding between the nodes that it can reach" (roles.md).

Voter, relay (4 MiB), voter, in a line; a member is off. 3 MB of tiles cross, which fills the relay for the member. The voter then writes
ten `latest` values of 100 kB, for which the relay's budget is ample, and ten tiles of 10 kB. All should cross.
--control: the member runs.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "relay:4 MiB", "voter", "member")
a, relay, b, member = team.nodes
team.groups([a, relay], [relay, b, member])
team.start()
assert member.client.claim("warm-up", timeout=30)
if not CONTROL:
    member.stop()
for i in range(30):
    a.put("tile", f"t{i}", 100_000)
assert until(lambda: len(b.keys("tile")) == 30, 130, 1)
for i in range(10):
    a.put("map", f"m{i}", 100_000)
until(lambda: len(b.keys("map")) == 10, 20, 1)
for i in range(10):
    a.put("tile", f"later-{i}", 10_000)
started = time.monotonic()
holds = until(lambda: len(b.keys(["tile", "map"])) == 50, 100, 1)
print(relay.problems())
verdict(
    holds,
    f"after {time.monotonic() - started:.0f} s the far voter has {len(b.keys('map'))} of 10 values, and {len(b.keys('tile')) - 30} of 10 later tiles",
)
