#!/usr/bin/env python3
"""One caller's commands come in order (67). The guide states no condition, and names only the robot's disk faults.

This is `known-14` as a user of commands meets it. The lander calls "drive" while the rover is out of range, and a teammate hears that.
The lander's log is lost. It restarts beside the rover and calls "stop", which is answered. The teammate arrives, and the rover runs "drive".
--control: the lander keeps its log.
"""

import subprocess
import time

from files_lab import CONTROL, Team, folder, give_up, verdict

team = Team("lander", "rover", "mate")
lander, rover, mate = team.start()
(record := folder() / "ran").touch()
rover.spawn(
    "serve", "command", after=["--", "sh", "-c", '(cat; echo) >> "$0"', record], stdout=subprocess.DEVNULL
)
team.groups([lander, mate])
time.sleep(4)
lander.spawn("call", "command", "rover", "drive", stdout=subprocess.DEVNULL)
time.sleep(2)
lander.kill()
team.groups([lander, rover])
if not CONTROL:
    lander.wipe()
if lander.start().call("call", "command", "rover", "stop", "--timeout", "20s").returncode not in (0, 4):
    give_up("the call was refused")
time.sleep(5)
team.groups(team.nodes)
time.sleep(10)
ran = record.read_text().split()
verdict(ran != ["stop", "drive"], f"called drive, stop; the rover ran {ran}")
