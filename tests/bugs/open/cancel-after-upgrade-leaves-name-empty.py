"""A name stands for the last file that was sent and not cancelled.

Two plans reach the rover under 0.6.0 ($RILLE_06), and no program takes either. After the upgrade the second is cancelled.
--control: the team runs the new release from the start.
"""

import time

import files_lab
import lab
from files_lab import CONTROL, RILLE, Team, folder, made, need, verdict

if not CONTROL:
    lab.RILLE = files_lab.RILLE = lab.program("RILLE_06")
team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
for content in (b"good", b"wrong"):
    sent = lander.json("send", "file", made("plan", content))
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 2, 20, "the plans did not arrive")
for node in team.nodes:
    node.stop()
lab.RILLE = files_lab.RILLE = RILLE
team.start()
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
time.sleep(5)
done = rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
every = rover.call("receive", "file", "--no-follow", "--into", into)
got = [path.read_bytes() for path in into.iterdir()]
verdict(got == [b"good"], f"receive exits with {done.returncode} and saves {got}; {every.stderr.decode()}")
