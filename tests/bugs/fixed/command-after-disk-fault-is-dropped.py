"""A command waits for a robot that is off, and through a restart of its caller's node (guide/commands.md).

A rover gets a new disk, runs for 7 s beside the lander, and is switched off. Only then does the lander call it, and its node is restarted.
The rover wakes 12 s later. The command must run, and say that both have restarted.
--control: the rover keeps its disk.
"""

import time

import rille

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, verdict

rover, lander = Team("rover", "lander").start()
rover.stop()
if not CONTROL:
    rover.wipe()
rover.start()
time.sleep(7)
rover.kill()

lander.order("command", "rover", "drill")
time.sleep(2)
lander.stop()
lander.start()
time.sleep(10)
rover.start(new_boot=True)
try:
    request = rille.Client(rover.dir).serve("command").next(25)
except TimeoutError:
    verdict(False, "the command has not run after 25 s side by side")
verdict(request.may_have_run, f"the program is handed {request}")
