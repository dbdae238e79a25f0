"""A name stands for the last file that was sent and not cancelled, and a command that exits with 0 has worked.

The origin of a good plan and a wrong one becomes a relay. The wrong one is cancelled there, which exits with 0. The rover, in range, is still given it.
--control: the origin becomes an observer.
"""

import time

from files_lab import CONTROL, Team, folder, send_two_plans, verdict

team = Team("lander=member", "rover", "base", "mule=member")
lander, rover, base, mule = team.start()
team.groups([lander, rover, base])
sent = send_two_plans(lander, rover)
role = "observer" if CONTROL else "relay"
assert rover.call("team", "change", "--set", "lander", "--role", role, "--timeout", "20s").returncode == 0
time.sleep(3)
cancel = lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"])
time.sleep(8)
rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
got = [path.read_bytes() for path in into.iterdir()]
verdict(
    cancel.returncode != 0 or got == [b"good"],
    f"the cancel exits with {cancel.returncode}; the rover then gets {got}",
)
