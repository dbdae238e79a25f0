"""A name stands for the last file that was sent and not cancelled, also on a former recipient (files.md, revisions.md).

The rover's node has a good plan and a later, wrong one, and drives away. The lander cancels the wrong one, a revision takes the rover out of
the type's `to`, and the lander sends 1,010 pictures. The rover comes back, and a program asks for `plan`. Expected: the good one.
--unheard: a relay has brought the plans, so the lander has not heard that the rover has them.
--observer: the rover is one. --unnamed: the type has no `to`, and there is no revision. --control: 900 pictures.
"""
# Variants: --unheard, --unheard --observer
# Open variants: --unheard --observer --unnamed

import os
import sys
import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict
from revision_lab import apply, await_revision, table

UNHEARD, OBSERVER, UNNAMED = (f"--{it}" in sys.argv for it in ("unheard", "observer", "unnamed"))
pictures = '\n[[type]]\nname = "picture"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mule"]\n'
team = Team(
    "lander",
    "rover" + "=observer" * OBSERVER,
    "mule",
    "puck=relay",
    rate_bps=20_000_000,
    to=None if UNNAMED else ["rover"],
    change=lambda text: text + pictures,
)
lander, rover, mule, puck = team.start()
need(lambda: all(node.json("status").get("voting") for node in (lander, mule)), 90, "the team does not meet")
team.groups([lander, puck if UNHEARD else rover])
for content in (b"good", b"wrong"):
    plan = made("plan", content + b" " + os.urandom(20_000))
    sent = lander.json("send", "file", plan, "--carry")
if UNHEARD:
    owed = lambda node, to: sum(
        next(it for it in node.json("status")["peers"] if it["node"] == to)["owed_bytes"].values()
    )
    need(lambda: owed(puck, "rover") >= owed(lander, "rover") > 40_000, 90, "the relay lacks the plans")
    team.groups([puck, rover])
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 2, 90, "the plans did not arrive")
if not UNHEARD:
    need(
        lambda: [it["state"] for it in lander.transfers()] == ["delivered"] * 2, 90, "the lander did not hear"
    )
team.groups([lander, mule])
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
UNNAMED or apply(lander, lambda file: table(file, "file").update(to=["mule"]), lander, mule)
client, path = rille.Client(lander.dir), made("picture", b"x")
for number in range(900 if CONTROL else 1010):
    client.send_file("picture", path, name=f"picture-{number}")
need(
    lambda: all(file["state"] == "delivered" for file in lander.transfers() if file["type"] == "picture"),
    220,
    "the pictures did not arrive",
)
time.sleep(3)
team.groups([lander, mule, rover])
UNNAMED or await_revision(1, rover)
noted = lambda node: {note.key for note in rille.Client(node.dir).scan("rille.files")}
need(lambda: noted(rover) - {sent["id"]} == noted(lander) - {sent["id"]}, 90, "the rover does not catch up")
need(lambda: rover.json("status").get("in_step"), 90, "the rover is not in step")
# Its files follow those notes.
rover.stop(), rover.start()
done = rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "30s")
got = [path.read_bytes().split()[0].decode() for path in into.iterdir()]
verdict(
    got == ["good"], f"receive exits with {done.returncode} and saves {got} {done.stderr.decode().strip()}"
)
