#!/usr/bin/env python3
"""A command waits until its deadline while no program serves its type, and through restarts of both nodes (guide/commands.md).

A command of 0.6.0 waits. Both nodes stop cleanly and are upgraded. The lander then refuses its own command, as after a disk fault.
--control: both run this version from the start.
"""

import subprocess
import time

import files_lab
import lab
from files_lab import CONTROL, Team, verdict

new = lab.RILLE
lab.RILLE = files_lab.RILLE = new if CONTROL else lab.program("RILLE_06")
team = Team("rover", "lander")
rover, lander = team.start()
call = lander.spawn("call", "command", "rover", "drill", "--timeout", "20s", stdout=subprocess.DEVNULL)
time.sleep(2)
rover.stop()
lander.stop()
lab.RILLE = files_lab.RILLE = new
team.start()
rover.spawn("serve", "command", stdout=subprocess.DEVNULL)
status = call.wait()
verdict(
    status == 0,
    f"the call ended with {status}; records: {lander.call('sub', 'command', '--no-follow').stdout}",
)
