"""A name stands for the last file that was sent and not cancelled.

Two plans reach the rover under 0.6.0 ($RILLE_06), and no program takes either. After the upgrade the second is cancelled.
--control: the team runs the new release from the start.
"""

import time

import files_lab
import lab
from files_lab import CONTROL, RILLE, Team, demand_good_plan, send_two_plans

if not CONTROL:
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
demand_good_plan(rover)
