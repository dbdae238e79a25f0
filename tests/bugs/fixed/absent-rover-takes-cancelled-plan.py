#!/usr/bin/env python3
"""A name stands for the last file that was sent and not cancelled (files.md). Model-written.

The rover's node has a good plan and a later, wrong one, and drives away. The lander cancels the wrong one, and then sends 1,010 pictures
to the mule. The rover comes back, and a program asks for `plan` once the node is in step. Expected: the good one.
--control: 900 pictures.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict

pictures = '\n[[type]]\nname = "picture"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mule"]\n'
team = Team("lander", "rover", "mule", rate_bps=20_000_000, to=["rover"], change=lambda text: text + pictures)
lander, rover, mule = team.start()
for content in (b"good", b"wrong"):
    sent = lander.json("send", "file", made("plan", content))
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 2, 90, "the plans did not arrive")
need(
    lambda: [file["state"] for file in lander.transfers()] == ["delivered"] * 2, 90, "the lander did not hear"
)
team.groups([lander, mule])
time.sleep(1)
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
client, path = rille.Client(lander.dir), made("picture", b"x")
for number in range(900 if CONTROL else 1010):
    client.send_file("picture", path, name=f"picture-{number}")
need(
    lambda: all(file["state"] == "delivered" for file in lander.transfers()),
    220,
    "the pictures did not arrive",
)
time.sleep(3)
team.groups(team.nodes)
time.sleep(15)
need(lambda: rover.json("status")["in_step"], 90, "the rover does not catch up")
done = rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "5s")
got = [path.read_text() for path in into.iterdir()]
verdict(
    got == ["good"], f"receive exits with {done.returncode} and saves {got} {done.stderr.decode().strip()}"
)
