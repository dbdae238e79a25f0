#!/usr/bin/env python3
"""A file that is `receiving` is on its way (files.md). Model-written.

The mule has asked for an offered file. A revision takes it out of `to` in the middle. It must not go on listing the file as
`receiving`, nor keep the room for it. A second revision puts it back, and it must then get the file.
--sent: the file is sent to all, and is never delivered, since the base is away. --control: the revision keeps it in `to`.
"""
# Variants: --sent

import os
import sys

from files_lab import CONTROL, Team, folder, made, need, until, verdict
from revising_lab import apply, table

SENT = "--sent" in sys.argv
team = Team("rover", "lander", "mule", "base")
rover, lander, mule, base = team.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
base.stop()
scan = made("scan", os.urandom(1_500_000))
assert rover.call("send", "file", scan, *["--offer"] * (not SENT)).returncode == 0
need(mule.transfers, 90, "the offer did not arrive")
mule.call("receive", "file", "scan", "--into", folder(), "--timeout", "2s")
need(lambda: mule.transfers()[0]["bytes"], 60, "nothing arrived")


def send_to(*names: str) -> None:
    apply(lander, lambda file: table(file, "file").update(to=["lander", "base", *names]), rover, mule)


def room() -> int:
    return sum(path.stat().st_blocks * 512 for path in (mule.dir / "files").iterdir())


send_to(*["mule"] * CONTROL)
# On a slow host, all of it may have come before the revision.
if not until(lambda: (states := [it["state"] for it in mule.transfers()]) == ["whole"] or not states, 60):
    verdict(False, f"the mule lists {mule.transfers()}, and files/ takes {room()} bytes")
if not mule.transfers() and not until(lambda: room() < 100_000, 60):
    verdict(False, f"files/ takes {room()} bytes")
CONTROL or send_to("mule")
done = mule.call("receive", "file", "scan", "--into", into := folder(), "--timeout", "120s")
verdict(
    done.returncode == 0 and (into / "scan").read_bytes() == scan.read_bytes(),
    f"back in `to`, receive exits with {done.returncode} {done.stderr.decode()}",
)
