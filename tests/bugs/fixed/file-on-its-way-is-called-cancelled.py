"""`receive` waits for a file, and calls it cancelled or removed only if it is.

The lander sends a file just out of range, and the rover asks for it by its id. The link comes back two seconds later.
--control: the rover asks by the name alone.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, made, verdict

team = Team("lander", "rover")
lander, rover = team.start()
team.groups()
sent = lander.json("send", "file", made("plan", b"go"))
which = [] if CONTROL else ["--id", sent["id"]]
taker = rover.spawn(
    "receive", "file", "plan", *which, "--into", folder(), "--timeout", "30s", stderr=subprocess.PIPE
)
time.sleep(2)
team.groups(team.nodes)
verdict(taker.wait() == 0, f"receive exits with {taker.returncode}: {taker.stderr.read().decode().strip()}")
