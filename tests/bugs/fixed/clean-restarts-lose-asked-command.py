#!/usr/bin/env python3
"""A command that the node has asked for is lost only if that "crashes or loses power" (guide/commands.md).

A program's poll times out, after its node has asked for a command. The node stops cleanly twice, and serves only another type
in between. The command never comes.
--callers: it serves another caller of the same type. --control: no other command comes.
"""

# Variants: --callers

import contextlib
import subprocess
import sys
import time

import rille

from files_lab import CONTROL, Team, verdict

CALLERS = "--callers" in sys.argv
team = Team("rover", "lander", "base")
rover, lander, base = team.nodes
team.groups([rover, lander])
team.start()

lander.order("command", "rover", "drill")
time.sleep(2)
with (
    rille.Client(rover.dir) as client,
    client.serve("command") as requests,
    contextlib.suppress(TimeoutError),
):
    assert not requests.next(0), "the first poll was quick enough"
rover.stop()
team.groups([rover, base if CALLERS else lander])
rover.start()
time.sleep(3)
if CALLERS and not CONTROL:
    base.spawn("call", "command", "rover", "beep", stdout=subprocess.DEVNULL)
    assert rover.take("command") == b"beep"
elif not CONTROL:
    lander.order("warning", "rover", "beep")
    assert rover.take("warning") == b"beep"
rover.stop()
rover.start()
team.groups(team.nodes)
command = rover.take("command")
verdict(command == b"drill", f"after two clean restarts, the program got {command}")
