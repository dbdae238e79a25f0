#!/usr/bin/env python3
"""A command waits until its deadline if the robot is off, or no program serves the type (guide/commands.md).

A program polls once and ends. Only then a command comes. The rover is killed, and starts again.
The command never runs: the node has asked for it, though no program was there.
--control: no program polls.
"""

import contextlib
import time

import rille

from files_lab import CONTROL, Team, verdict

rover, lander = Team("rover", "lander").start()

time.sleep(2)
with (
    rille.Client(rover.dir) as client,
    client.serve("command") as requests,
    contextlib.suppress(TimeoutError),
):
    if not CONTROL:
        requests.next(0.5)
time.sleep(2)
lander.order("command", "rover", "drill")
time.sleep(3)
rover.kill()
rover.start()
command = rover.take("command")
verdict(command == b"drill", f"after the restart, the program got {command}")
