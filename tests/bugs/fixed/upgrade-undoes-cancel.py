"""A file that its origin has cancelled does not go to a teammate that had none of it (files.md), and upgrading keeps that.

On 0.6.0, a rover cancels a plan while the lander is away. It is killed as the call returns, and is upgraded.
The lander then receives the plan. --control: both run this version from the start. --stay: both stay on 0.6.0.
"""

import sys
import time

import rille

import files_lab
import lab
from files_lab import CONTROL, Team, folder, made, verdict

new, old = lab.RILLE, lab.program("RILLE_06")
lab.RILLE = files_lab.RILLE = new if CONTROL else old
team = Team("rover", "lander")
rover, lander = team.start()
team.groups()
assert rover.call("send", "file", made("plan", b"drive over the cliff")).returncode == 0
time.sleep(3)
rille.Client(rover.dir).remove_file("file", "plan")
rover.kill(), lander.stop()
lab.RILLE = files_lab.RILLE = old if "--stay" in sys.argv else new
team.start()
team.groups(team.nodes)
lander.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "15s")
got = [it.read_bytes() for it in into.iterdir()]
verdict(not got, f"the lander got {got}; the rover lists {[it['state'] for it in rover.transfers()]}")
