#!/usr/bin/env python3
"""A command is handed over at most once (guide/commands.md).

The rover runs "drill". An earlier image of its disk is then put back, without `rille restored`.
--restart: the lander restarts too. --mule: the rover then meets only a mule, which has the command and has not heard that it was taken.
--control: the disk is left alone.
"""
# Variants: --restart, --mule

import os
import subprocess
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

from files_lab import CONTROL, Node, Team, folder, need, verdict

team = Team("rover", "lander", "mule")
rover, lander, mule = team.nodes
scratch = folder()
done = scratch / "done"


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script, rover.dir], cwd=scratch, check=True)


def serve_and_stop(caller: Node) -> None:
    shell('mount -o loop disk "$0"')
    team.groups([rover, caller])
    server = rover.start().spawn("serve", "command", stdout=done.open("a"))
    assert caller.call("call", "command", "rover", "ping").returncode == 0
    need(lambda: rover.json("status")["in_step"], 30, "the rover is in step")
    server.kill()
    server.wait()
    rover.stop()
    shell('umount "$0"')


shell('truncate -s 256M disk; mkfs.ext4 -q -d "$0" disk')
lander.start()
mule.start()
serve_and_stop(lander)
shell("cp disk image")
team.groups([lander, mule])
lander.spawn("call", "command", "rover", "drill", stdout=subprocess.DEVNULL)
need(lambda: b"drill" in mule.call("sub", "command", "--no-follow").stdout, 30, "the mule has the command")
serve_and_stop(lander)
if not CONTROL:
    shell("cp image disk")
if "--restart" in sys.argv:
    lander.stop()
    lander.start()
serve_and_stop(mule if "--mule" in sys.argv else lander)
count = done.read_text().count("drill")
verdict(count == 1, f"one call of 'drill' was handed over {count} times")
