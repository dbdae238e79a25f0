#!/usr/bin/env python3
"""`all` records arrive once links allow (P3).

Voter, observer (4 MiB), voter, in a line; a member is off. 60 tiles of 100 kB should cross, although the observer has no room to keep them for the member.
--control: the member runs.
"""

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "observer:4 MiB", "voter", "member")
a, observer, b, member = team.nodes
team.groups([a, observer], [observer, b, member])
team.start()
assert member.client.claim("warm-up", timeout=30)
if not CONTROL:
    member.stop()
for i in range(60):
    a.put("tile", f"t{i}", 100_000)
verdict(
    until(lambda: len(b.keys("tile")) == 60, 80, 1), f"the far voter has {len(b.keys('tile'))} of 60 tiles"
)
