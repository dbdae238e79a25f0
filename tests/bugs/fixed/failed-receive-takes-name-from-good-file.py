"""A name stands for the last file that was sent and not cancelled, unless a program has had a newer one.

A good plan and a wrong one reach the rover's node. A `receive` fails, since the folder has yesterday's plan. The lander then cancels
the wrong one. The name gives neither, though no program has had either.
--control: there is no failed call.
"""

import time

from files_lab import CONTROL, Team, demand_good_plan, made, send_two_plans

team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
sent = send_two_plans(lander, rover)
if not CONTROL:
    assert rover.call("receive", "file", "plan", "--into", made("plan", b"yesterday").parent).returncode == 1
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
time.sleep(4)
demand_good_plan(rover)
