#!/usr/bin/env python3
"""A node lists each origin's last 1,000 files that have ended, and can cancel those (files.md).

The rover sends 1,010 pictures while its clock is an hour fast, and restarts with the right time. It then sends a good plan and a wrong one,
and cancels the wrong one once it is delivered. Expected: the lander gets the good one. Model-written.
--control: the clock is right throughout.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, lab, made, need, verdict

team = Team("rover", "lander", "base", rate_bps=20_000_000, to=["lander"])
rover, lander, base = team.nodes
rover.start("env", *map("=".join, lab.skewed(0 if CONTROL else 3600).items())), lander.start(), base.start()
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")
client, picture = rille.Client(rover.dir), made("picture", b"x")
for number in range(1010):
    client.send_file("file", picture, name=f"picture-{number}")
need(lambda: all(it["state"] == "delivered" for it in rover.transfers()), 90, "the pictures do not arrive")
rover.stop(), rover.start()

rover.json("send", "file", made("plan", b"good"))
wrong = rover.json("send", "file", made("plan", b"wrong"))
rover.json("send", "file", made("other", b"x"))
need(lambda: all(it["state"] == "delivered" for it in rover.transfers()), 90, "the plans do not arrive")
# It looks at its ended files once a second.
time.sleep(3)
done = rover.call("transfers", "--cancel", "file", "plan", "--id", wrong["id"])
# Its note follows that of the cancel.
need(lambda: rover.call("send", "file", made("last", b"x"), "--wait").returncode == 0, 0, "no file arrives")
lander.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "60s")
got = [path.read_text() for path in into.iterdir()]
verdict(
    got == ["good"],
    f"cancel exits with {done.returncode} {done.stderr.decode().strip()}; the name gives {got}",
)
