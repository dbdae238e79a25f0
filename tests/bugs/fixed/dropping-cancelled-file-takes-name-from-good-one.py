"""A name stands for the last file that was sent and not cancelled, unless a program has had a newer one.

A good plan and a wrong one reach the rover's node, and the lander cancels the wrong one. The rover's operator drops that by its id,
unread. The name then gives nothing, though the good plan is whole there.
--control: the cancelled plan is left on the node.
"""

import time

from files_lab import CONTROL, Team, demand_good_plan, send_two_plans

team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
sent = send_two_plans(lander, rover)
for node in [lander] if CONTROL else [lander, rover]:
    assert node.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
    time.sleep(4)
demand_good_plan(rover)
