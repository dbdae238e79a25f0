"""A name stands for the last file that was sent and not cancelled, and a command that exits with 0 has worked.

The lander sends a good plan and a wrong one. Both reach the rover's node, and no program takes either. The lander cancels the wrong one.
The cancel must either fail, or take the name from the wrong plan.
--control: a third recipient is away, so the plans do not count as delivered.
"""

import time

from files_lab import CONTROL, Team, folder, send_two_plans, verdict

team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
if CONTROL:
    team.groups([lander, rover])
sent = send_two_plans(lander, rover)
time.sleep(2)
cancel = lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"])
time.sleep(5)
rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
got = [path.read_bytes() for path in into.iterdir()]
verdict(
    cancel.returncode != 0 or got == [b"good"],
    f"the cancel exits with {cancel.returncode} and says {cancel.stdout + cancel.stderr}; the rover then gets {got}",
)
