#!/usr/bin/env python3
"""Nothing that a named cursor has yet to pass is pruned (api.md, promises.md).

A member has 60 records, of which its cursor has passed 5. It is made a relay for a while, and then a member again. Meanwhile
the voters have pruned those records, which all had acknowledged. The cursor should still give the other 55.
A refusal of the change passes too.
--control: it is made an observer instead of a relay.
"""

from relays_lab import CONTROL, Team, until, verdict

a, b, c = Team("voter:8 MiB", "voter:8 MiB", "member").start()
assert c.client.claim("warm-up", timeout=30) and c.client.release("warm-up", timeout=30)
for i in range(60):
    last = a.put("finding", f"f{i}", 20_000)
assert a.client.wait_received(last, c.name, timeout=60)
with c.client.subscribe("finding", cursor="science") as events:
    for _ in range(5):
        events.next(10)
    c.client.acknowledge("science", events.token())
assert len(c.keys("finding", cursor="science")) == 55
status = a.set_role(c, "observer" if CONTROL else "relay")
if status == 1:
    verdict(True, "the change was refused")
assert status == 0 and until(lambda: c.role() != "member", 20)
for i in range(100):
    a.put("tile", f"t{i}", 100_000)
assert until(lambda: "f20" not in a.keys("finding") + b.keys("finding"), 30)
assert a.set_role(c, "member") == 0 and until(lambda: c.role() == "member", 20)
until(lambda: len(c.keys("finding", cursor="science")) == 55, 60, 1)
got = c.replay("finding", cursor="science")
records = len(got) - got.count(None)
verdict(records == 55, f"the cursor gives {records} of its 55 unread records, and {got.count(None)} gaps")
