#!/usr/bin/env python3
"""A name stands for the last file that was sent and not cancelled, also after a restore (files.md). Model-written.

The base's clock is an hour fast, and both it and the rover have sent a `map`. The rover sends a good plan and a wrong one, is backed up,
cancels the wrong one, and ends 1,050 more files. Its disk is then replaced from the backup. Expected: `plan` gives the good one.
--control: the base's clock is right.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, lab, made, need, verdict
from revising_lab import blank_disk

team = Team("rover", "lander", "base", rate_bps=20_000_000, to=["lander"])
rover, lander, base = team.nodes
rover.start(), lander.start(), base.start("env", *map("=".join, lab.skewed(0 if CONTROL else 3600).items()))
need(lambda: all(node.json("status").get("voting") for node in team.nodes), 90, "the team does not meet")


def noted(node) -> set[str]:
    return {note.key for note in rille.Client(node.dir).scan("rille.files")}


base.json("send", "file", made("map", b"x"))
need(lambda: noted(rover), 60, "the rover lacks the map's note")
time.sleep(2)
rover.json("send", "file", made("map", b"y"))
rover.json("send", "file", made("plan", b"good"))
need(lambda: [it["state"] for it in lander.transfers()] == ["whole"] * 3, 60, "the lander lacks files")
team.groups([rover, base])
wrong = rover.json("send", "file", made("plan", b"wrong"))["id"]
time.sleep(2)
assert rover.call("backup", lab.FOLDER / "backup").returncode == 0
assert rover.call("transfers", "--cancel", "file", "plan", "--id", wrong).returncode == 0
time.sleep(2)
team.groups(team.nodes)
client, picture = rille.Client(rover.dir), made("picture", b"x")
for number in range(1050):
    client.send_file("file", picture, name=f"picture-{number}")
for node in team.nodes:
    need(lambda node=node: wrong not in noted(node) and len(noted(node)) < 1025, 90, "no file is forgotten")

rover.kill(), blank_disk(rover, lab.FOLDER / "backup"), rover.start()
need(lambda: rover.json("status").get("catching_up") == [], 90, "the rover does not catch up")
# It looks at each file once a second.
time.sleep(5)
lander.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "60s")
got = [path.read_text() for path in into.iterdir()]
verdict(got == ["good"], f"the name gives {got}")
