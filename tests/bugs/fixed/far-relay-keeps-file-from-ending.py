"""A file is `lost` if it cannot arrive since its origin is retired (guide/files.md), and relays need no retiring (guide/roles.md).

A rover behind two fixed relays dies while it sends a scan, and is retired. The rest stay connected, but the lander is no relay's neighbour.
Its `receive` waits for ever. --control: all are in range of each other.
"""

import os
import time

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("rover", "base", "lander", "near=relay", "far=relay", to=["lander"])
rover, base, lander, near, far = team.start()
time.sleep(4)
team.line(rover, far, near, base, lander)
time.sleep(5)
assert rover.call("send", "file", made("scan", os.urandom(5_000_000))).returncode == 0
need(lander.transfers, 30, "the manifest did not arrive")
rover.kill()
if CONTROL:
    team.groups(team.nodes)
assert lander.call("retire", "rover", "--yes", "--force", "--timeout", "40s").returncode == 0
done = lander.call("receive", "file", "scan", "--into", folder(), "--timeout", "120s")
states = [it["state"] for it in lander.transfers()]
verdict(states == ["lost"], f"receive exits with {done.returncode}; {states}; {lander.problems()}")
