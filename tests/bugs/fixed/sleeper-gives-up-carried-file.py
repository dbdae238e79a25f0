"""A recipient calls a file lost only once its teammates have brought what they carry (guide/files.md). A restart costs only time.

A mule has all of a dead rover's scan, and the rover is retired. The mule brings the lander a part, and leaves. The lander loses power.
It then throws that part away, calls the file lost, and does not take the rest when the mule returns. --control: no restart.
"""

import os
import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("rover", "mule", "lander", to=["lander"])
rover, mule, lander = team.start()
time.sleep(5)
team.groups([rover, mule])
assert rover.call("send", "file", made("scan", scan := os.urandom(2_000_000)), "--carry").returncode == 0
need(lambda: team.sent_bytes > len(scan), 90, "the mule did not get the scan")
time.sleep(8)
rover.kill()
team.groups([mule, lander])
assert lander.call("retire", "rover", "--yes", "--force", "--timeout", "30s").returncode == 0
need(lambda: any(it["bytes"] > 400_000 for it in lander.transfers()), 60, "no part arrived")
team.groups()
time.sleep(3)
state = lambda: [(it["state"], it["bytes"]) for it in lander.transfers()]
assert (before := state())[0][0] == "receiving", before
if not CONTROL:
    lander.kill()
    lander.start()
time.sleep(30)
after = state()
team.groups([mule, lander])
done = lander.call("receive", "file", "scan", "--into", folder(), "--timeout", "90s")
verdict(
    done.returncode == 0,
    f"{before}, then {after}; receive exits with {done.returncode} {done.stderr.decode().strip()}",
)
