"""A node keeps each file until it is removed, and a call by name takes an id if several files have that name.

Two rovers each send `scan.laz`. The second cancels its own by name, as files.md says, but that has just been delivered.
The command exits with 0, and has destroyed the only copy of the first rover's scan.
--control: its own is still on its way, so the command is refused and asks for an id.
"""

import time

from files_lab import CONTROL, Team, folder, made, verdict

team = Team("one", "two")
one, two = team.start()
theirs = one.json("send", "file", made("scan.laz", b"from one"), "--wait")
assert theirs["state"] == "delivered"
if CONTROL:
    team.groups()
assert two.call("send", "file", made("scan.laz", b"from two")).returncode == 0
time.sleep(3)
cancel = two.call("transfers", "--cancel", "file", "scan.laz")
done = two.call("receive", "file", "scan.laz", "--id", theirs["id"], "--into", folder(), "--timeout", "5s")
verdict(
    done.returncode == 0,
    f"the cancel exits with {cancel.returncode} and says {cancel.stdout + cancel.stderr}; "
    f"taking the teammate's file exits with {done.returncode}: {done.stderr.decode()}",
)
