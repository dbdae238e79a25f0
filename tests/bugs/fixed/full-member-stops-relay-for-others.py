#!/usr/bin/env python3
"""A full relay "goes on forwarding between the nodes that it can reach" (roles.md). `all` records arrive once links allow (P3).

Two voters without a budget are joined by a relay of 4 MiB. Beside the far voter is a member of 4 MiB with an unread cursor, so it fills up.
The near voter writes 80 tiles of 100 kB. The far voter should get all of them, as it does if the member is off.
--control: the member is off.
"""

import time

from relays_lab import CONTROL, Team, until, verdict

team = Team("voter", "relay:4 MiB", "voter", "member:4 MiB")
a, relay, b, member = team.nodes
team.groups([a, relay], [relay, b, member])
team.start()
assert member.client.claim("warm-up", timeout=30)
with member.client.subscribe("tile", cursor="unread") as events:
    member.client.acknowledge("unread", events.token())
if CONTROL:
    member.stop()
got = b.follow("tile")
for i in range(80):
    a.put("tile", f"t{i}", 100_000)
end = time.monotonic() + 180
while (count := len(got)) < 80 and time.monotonic() < end and until(lambda: len(got) > count, 90):
    pass
verdict(
    len(got) == 80,
    f"the far voter has {len(got)} of 80 tiles" + ("" if len(got) == 80 else ", and has had none for 90 s"),
)
