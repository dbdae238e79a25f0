#!/usr/bin/env python3
"""A command for a robot that is off waits until its deadline. Only a disk fault has it dropped (guide/commands.md).

The rover takes commands, restarts, and takes more. The lander restarts. The rover is then off for 3 s, and drops the command of that time.
All stops are clean: the lander has told the rover of its present boot's taken commands as if they were of a forgotten past.
--control: the lander does not restart.
"""

import subprocess
import time

import lab
from clients_lab import CONTROL, team

rover, lander = team(2)
lab.started.append(
    subprocess.Popen([lab.RILLE, "serve", "command", "-n", rover.dir], stdout=subprocess.DEVNULL)
)
CALL = [lab.RILLE, "call", "command", "n0", "go", "--timeout", "10s", "-n", lander.dir]
time.sleep(5)
statuses = []
for turn in range(4):
    for _ in range(60):
        subprocess.run(CALL, check=True, capture_output=True)
    time.sleep(1)
    if turn and not CONTROL:
        lander.stop()
        time.sleep(3)
        lander.start()
    time.sleep(2)
    rover.stop()
    call = subprocess.Popen(CALL, stdout=subprocess.DEVNULL)
    time.sleep(3)
    rover.start()
    statuses.append(call.wait())
lab.verdict(statuses == [0] * 4, f"the calls to the absent rover ended with the statuses {statuses}")
