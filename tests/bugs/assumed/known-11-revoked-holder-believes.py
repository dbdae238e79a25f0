#!/usr/bin/env python3
"""A task is revoked and granted again while its holder is out of range, so the holder cannot know.

Expected: the new grant has a higher fence. The old holder is confirmed in nothing, and learns of it once it is back.
`--control` leaves the holder in range.
"""

import claims_lab as c
import lab

radio = c.Radio()
operator, successor, holder = nodes = c.team(3, radio=radio)
c.start(nodes)
if holder.ask("claim", "site-7", timeout=60)["outcome"] != "granted":
    c.give_up("no first grant")
if not c.CONTROL:
    radio.split([operator, successor])
operator.ask("revoke", "site-7", "--fence", 1, timeout=60)
second = successor.ask("claim", "site-7", timeout=60)
if second["outcome"] != "granted":
    c.give_up("no second grant")
apart = holder.ask("claim", "site-7", timeout=5)["outcome"]
radio.split(nodes)
back = holder.ask("claim", "site-7", timeout=60)["outcome"]
knows = c.until(lambda: holder.json("claims").get("node") == successor.name, 60)
lab.verdict(
    second["fence"] > 1 and apart != "granted" and back == "refused" and bool(knows),
    f"after {second}, the first holder is answered {apart} and then {back}, and shows {holder.json('claims')}",
)
