#!/usr/bin/env python3
"""A file that is `receiving` is on its way (files.md). Model-written.

The mule has asked for an offered file. A revision takes it out of `to` in the middle. It lists the file as `receiving` for good,
and keeps the room for all of it, while status names no problem. --control: the revision keeps it in `to`.
"""

import os

from files_lab import CONTROL, Team, folder, made, need, until, verdict
from revising_lab import apply, table

team = Team("rover", "lander", "mule")
rover, lander, mule = team.start()
assert rover.call("send", "file", made("scan", os.urandom(1_500_000)), "--offer").returncode == 0
need(mule.transfers, 90, "the offer did not arrive")
mule.call("receive", "file", "scan", "--into", folder(), "--timeout", "2s")
need(lambda: mule.transfers()[0]["bytes"], 20, "nothing arrived")
apply(lander, lambda file: table(file, "file").update(to=["lander"] + ["mule"] * CONTROL), *team.nodes)
holds = until(lambda: all(file["state"] != "receiving" for file in mule.transfers()), 60)
room = sum(path.stat().st_blocks * 512 for path in (mule.dir / "files").iterdir())
verdict(
    holds,
    f"the mule lists {[(it['state'], it['bytes']) for it in mule.transfers()]}, files/ takes {room} bytes, problems: {mule.problems()}",
)
