#!/usr/bin/env python3
"""`delivered` means that every recipient has had it whole, and `lost` that it must be sent again (70). An observer gets what is unpruned (59).

A laptop is an observer, two hops beyond the lander, and always connected. It waits in `rille receive file scan`. Once the lander has the file, the
origin says `delivered`. That note passes the chunks which are still on their way, so the laptop lists the file as `lost`, and the call fails with
"no longer has a sound copy; have it sent again". Seconds later the same file is `whole` there.
--control: the laptop is a member.
"""

import os
import subprocess

from files_lab import CONTROL, Team, folder, made, until, verdict

team = Team("rover", "lander", "puck=relay", "laptop=member" if CONTROL else "laptop=observer")
team.line(*team.nodes)
rover, _, _, laptop = team.start()
outcomes = []
for number in range(4):
    name = f"scan-{number}"
    receive = laptop.spawn(
        "receive", "file", name, "--into", folder(), "--keep", "--timeout", "45s", stdout=subprocess.DEVNULL
    )
    rover.call("send", "file", made(name, os.urandom(600_000)))
    status = receive.wait()
    until(lambda: laptop.transfers()[-1]["state"] == "whole", 20)
    outcomes.append((status, laptop.transfers()[-1]["state"]))
verdict((1, "whole") not in outcomes, f"each receive's status, and the file's state afterwards: {outcomes}")
