#!/usr/bin/env python3
"""A node that is made a member "is owed what has not been pruned by then, like a newcomer" (roles.md).

A voter writes 20 findings. An observer starts with `--from-now`, is made a member, and is restarted without the option. Nobody prunes.
A new subscription from the beginning should give all 20.
--control: the observer starts without `--from-now`.
"""

from relays_lab import CONTROL, Team, until, verdict

a, b, c = Team("voter", "voter", "observer").nodes
a.start(), b.start()
receipts = [a.put("finding", f"f{i}", 50_000) for i in range(20)]
assert a.client.wait_replicated(receipts[-1], timeout=60)
c.start(*[] if CONTROL else ["--from-now"])
assert c.client.claim("warm-up", timeout=30)
until(lambda: False, 7)
a.put("finding", "later")
assert until(lambda: "later" in c.keys("finding"), 30)
assert a.set_role(c, "member") == 0 and until(lambda: c.role() == "member", 20)
c.stop()
c.start()
holds = until(lambda: len(c.keys("finding")) == 21, 60, 1)
assert len(a.keys("finding")) == len(b.keys("finding")) == 21
answer = a.client.confirm(receipts[0], c.name, timeout=60).name
verdict(
    holds,
    f"the member has {len(c.keys('finding')) - 1} of the 20 findings that both voters hold; confirm for the first: {answer}",
)
