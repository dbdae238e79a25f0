"""0.6.0 did not note whether a program had read a file. So once that is cancelled, its name gives no older one.

Two plans reach the rover under 0.6.0 ($RILLE_06), and no program takes either. After the upgrade the second is cancelled.
`receive` must name both and give each by its id, and the next plan must have the name.
"""

import time

import files_lab
import lab
from files_lab import RILLE, Team, folder, made, send_two_plans, verdict


def take(*words):
    done = rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s", *words)
    return (into / "plan").read_bytes() if done.returncode == 0 else None


lab.RILLE = files_lab.RILLE = lab.program("RILLE_06")
team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
sent = send_two_plans(lander, rover)
for node in team.nodes:
    node.stop()
lab.RILLE = files_lab.RILLE = RILLE
team.start()
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
time.sleep(5)
ids = [file["id"] for file in rover.transfers()]
said = rover.call("receive", "file", "--no-follow", "--into", folder()).stderr.decode()
got = [take(), *(take("--id", it) for it in ids)]
assert lander.call("send", "file", made("plan", b"next")).returncode == 0
got.append(take())
verdict(got == [None, b"good", b"wrong", b"next"] and all(it in said for it in ids), f"{got}; {said}")
