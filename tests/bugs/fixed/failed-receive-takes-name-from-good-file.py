"""A name stands for the last file that was sent and not cancelled, unless a program has had a newer one.

A good plan and a wrong one reach the rover's node. A `receive` fails, since the folder has yesterday's plan. The lander then cancels
the wrong one. The name gives neither, though no program has had either.
--control: there is no failed call.
"""

import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "mule")
lander, rover, mule = team.start()
team.groups([lander, rover])
for content in (b"good", b"wrong"):
    sent = lander.json("send", "file", made("plan", content))
need(lambda: [file["state"] for file in rover.transfers()] == ["whole"] * 2, 20, "the plans did not arrive")
if not CONTROL:
    assert rover.call("receive", "file", "plan", "--into", made("plan", b"yesterday").parent).returncode == 1
assert lander.call("transfers", "--cancel", "file", "plan", "--id", sent["id"]).returncode == 0
time.sleep(4)
done = rover.call("receive", "file", "plan", "--into", into := folder(), "--timeout", "10s")
every = rover.call("receive", "file", "--no-follow", "--into", into)
got = [path.read_bytes() for path in into.iterdir()]
verdict(
    got == [b"good"], f"receive exits with {done.returncode} and saves {got}; {every.stderr.decode().strip()}"
)
