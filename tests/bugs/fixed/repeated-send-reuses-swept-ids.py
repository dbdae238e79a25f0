#!/usr/bin/env python3
"""A file that its node has accepted is sent while its copy in `files/` is there (files.md).

The rover has a scan for the absent lander, and sends 1,100 pictures to the mule. A program repeats the scan's send, and the rover restarts.
Out of range it sends 40 notes, and loses `log/`. Expected: the mule gets all 40. --control: the send is not repeated. --keep: the log stays.
"""

import sys
import time

import rille

from files_lab import CONTROL, Team, made, need, until, verdict

pictures = '\n[[type]]\nname = "picture"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mule"]\n'
team = Team(
    "rover", "lander", "mule", rate_bps=20_000_000, to=["lander"], change=lambda text: text + pictures
)
rover, lander, mule = team.start()
team.groups([rover, mule])
client, scan, path = rille.Client(rover.dir), made("scan", b"scan"), made("picture", b"x")
client.send_file("file", scan)
for number in range(1100):
    client.send_file("picture", path, name=f"picture-{number}")
need(lambda: len(rover.transfers()) < 1020, 60, "the first pictures are not forgotten")
time.sleep(2)
team.groups()
if not CONTROL:
    client.send_file("file", scan)
rover.stop(), rover.start()
for number in range(40):
    client.send_file("picture", path, name=f"note-{number}")
time.sleep(3)
if "--keep" not in sys.argv:
    rover.stop(), rover.wipe(), rover.start()
team.groups([rover, lander, mule])


def notes(node) -> list[str]:
    return [it["state"] for it in node.transfers() if it["name"].startswith("note")]


has_all = until(lambda: notes(mule) == ["whole"] * 40, 30, 1)
verdict(
    has_all, f"of 40 notes the mule has {notes(mule).count('whole')}, and the rover lists {len(notes(rover))}"
)
