"""A name stands for the last file that was sent and not cancelled.

The rover has a good plan and a later, cancelled one. The name gives the good one, until the lander has ended 1,000 other files.
--control: 900 other files.
"""

import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict

tiles = '\n[[type]]\nname = "picture"\npolicy = "all"\nurgency = "key"\nfiles = true\nto = ["mule"]\n'
team = Team("lander", "rover", "mule", rate_bps=20_000_000, change=lambda text: text + tiles)
lander, rover, mule = team.start()


def plan():
    done = rover.call("receive", "file", "plan", "--keep", "--into", into := folder(), "--timeout", "5s")
    return (into / "plan").read_bytes() if done.returncode == 0 else done.returncode


team.groups([lander, rover])
for content in (b"good", b"wrong"):
    sent = lander.json("send", "file", made("plan", content))
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 2, 20, "the plans did not arrive")
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
time.sleep(3)
team.groups(team.nodes)
assert plan() == b"good"
client, path = rille.Client(lander.dir), made("picture", b"x")
for number in range(900 if CONTROL else 1010):
    client.send_file("picture", path, name=f"picture-{number}")
need(
    lambda: all(file["state"] == "delivered" for file in lander.transfers()),
    80,
    "the pictures did not arrive",
)
time.sleep(5)
verdict((now := plan()) == b"good", f"the name gave b'good', and now gives {now}")
