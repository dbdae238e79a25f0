#!/usr/bin/env python3
"""A node lists its last 1,000 files that have ended, and `rille send --wait` exits with 3 only for a cancelled, lost or declined file (70, 107).

A rover sends twelve bags with `--wait` while the lander is out of range. Meanwhile it sends 1,000 thumbnails, of another type, to a
neighbour. The lander returns and gets each bag whole. The origin forgets files by when they were *sent*, so each bag is forgotten
within a second of its delivery. `transfers` no longer shows it as `delivered`, and a wait that misses that instant says "removed", with status 3.
--control: 900 thumbnails. Needs the Python client.
"""

import os
import subprocess
import time

import rille

from files_lab import CONTROL, Team, made, need, verdict

THUMB = '\n[[type]]\nname = "thumb"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mate"]\n'
team = Team("rover", "lander", "mate", to=["lander"], change=lambda text: text + THUMB)
rover, lander, mate = team.start()
team.groups([rover, mate])
waits = [
    rover.spawn(
        "send",
        "file",
        made(f"bag-{i}", os.urandom(70_000 + 45_000 * i)),
        "--wait",
        stdout=subprocess.PIPE,
        text=True,
    )
    for i in range(12)
]
need(lambda: len(rover.transfers()) == 12, 20, "the bags were not taken")
client, thumb = rille.Client(rover.dir), made("thumb", b"x")
for number in range(900 if CONTROL else 1000):
    client.send_file("thumb", thumb, name=f"thumb-{number}")
need(
    lambda: all(it.state == it.STATE_DELIVERED for it in client.transfers() if it.kind == "thumb"),
    100,
    "no thumbnails",
)
team.groups(team.nodes)
need(lambda: [it["state"] for it in lander.transfers()] == ["whole"] * 12, 120, "the bags did not arrive")
wrong = [wait.stdout.read().strip() for wait in waits if wait.wait(30) != 0]
time.sleep(2)
listed = sum(it["type"] == "file" and it["state"] == "delivered" for it in rover.transfers())
verdict(
    not wrong and listed == 12,
    f"the lander has 12 bags whole; 2 s later the origin lists {listed} as delivered; {len(wrong)} waits exit with 3: {wrong}",
)
