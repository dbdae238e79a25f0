"""Writes within a type's `max_rate` are accepted. "Commands and replies count towards" it (guide/commands.md).

The type allows 10 records a second. The lander sends 8 commands a second, and the rover answers each at once.
--control: 4 a second.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, verdict

team = Team(
    "rover",
    "lander",
    change=lambda text: text.replace('name = "command"\n', 'name = "command"\nmax_rate = 10\n'),
)
rover, lander = team.start()
done, errors = folder() / "done", folder() / "errors"
rover.spawn("serve", "command", stdout=done.open("w"), stderr=errors.open("w"))
time.sleep(2)
calls = []
for number in range(80):
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    calls.append(lander.spawn("call", "command", "rover", number, "--timeout", "8s", **quiet))
    time.sleep(1 / (4 if CONTROL else 8))
silent = sum(call.wait() != 0 for call in calls)
ran = len(done.read_text().splitlines())
verdict(
    not silent, f"{ran} of 80 commands ran, and {silent} got no reply {errors.read_text().splitlines()[:1]}"
)
