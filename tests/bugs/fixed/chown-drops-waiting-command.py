"""Nothing is lost by `chown -R`, and a command is still awaited after its caller's node restarts.

A command waits for a rover that is out of range. The caller's node is killed, gets `chown -R`, and starts. The rover comes in time,
and never runs the command.
--control: no `chown`.
"""

import os
import subprocess
import time

from files_lab import CONTROL, Team, folder, until, verdict

team = Team("lander", "rover")
lander, rover = team.start()
runs = folder() / "runs"
rover.spawn("serve", "command", after=("--", "tee", runs), stdout=subprocess.DEVNULL)
team.groups()
lander.spawn("call", "command", "rover", "drill", stdout=subprocess.DEVNULL)
time.sleep(2)
lander.kill()
if not CONTROL:
    subprocess.run(["chown", "-R", str(os.getuid()), lander.dir], check=True)
lander.start()
team.groups([lander, rover])
has_run = until(runs.exists, 20)
verdict(has_run, f"the command has run: {has_run}")
