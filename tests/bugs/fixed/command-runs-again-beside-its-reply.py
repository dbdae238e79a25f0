#!/usr/bin/env python3
"""A command is handed over at most once. journal/commands-released-by-caller.md says that no node can tell the case that is left.

The lander's image from while "drill" waited is put back unannounced. The rover's log is replaced, which it notices.
The base is in range throughout, and has the first release and the reply. "drill" runs again.
--alone: there is no base in range. --control: the lander only restarts.
"""
# Variants: --alone

import subprocess
import sys
import time

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, folder, need, until, verdict

team, scratch = Team("rover", "lander", "base"), folder()
rover, lander, base = team.nodes


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script, lander.dir], cwd=scratch, check=True)


shell('truncate -s 256M disk; mkfs.ext4 -q -d "$0" disk; mount -o loop disk "$0"')
lab.mounts.append(lander.dir)
team.start()
call = lander.spawn("call", "command", "rover", "drill", stdout=subprocess.DEVNULL)
time.sleep(3)
lander.stop()
shell('umount "$0"; cp disk image; mount -o loop disk "$0"')
lander.start()
rover.spawn("serve", "command", stdout=(runs := scratch / "runs").open("w"))
need(lambda: b"reply/" in base.call("sub", "command", "--no-follow").stdout, 15, "it did not run")
lander.stop()
rover.stop()
if "--alone" in sys.argv:
    base.stop()
if not CONTROL:
    shell('umount "$0"; cp image disk; mount -o loop disk "$0"')
rover.wipe()
rover.start()
time.sleep(4)
lander.start()
again = until(lambda: runs.read_text().count("drill") > 1, 15)
verdict(not again, f"drill ran {runs.read_text().count('drill')} times")
