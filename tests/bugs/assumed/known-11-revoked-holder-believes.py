#!/usr/bin/env python3
"""A task is revoked and granted again while its holder is out of range, and the holder still shows it as its own.

Expected: no two robots take a task for theirs. `--control` leaves the holder in range.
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
if successor.ask("claim", "site-7", timeout=60)["outcome"] != "granted":
    c.give_up("no second grant")
knows = c.until(lambda: holder.json("claims").get("node") != holder.name, 10)
lab.verdict(knows, f"after the second grant, the first holder shows {holder.json('claims')}")
