#!/usr/bin/env python3
"""A running node's directory is backed up with rsync. The node stops cleanly, and the backup is copied back by checksum.

The node has been restarted once before, so the backup has an old `stopped`. With --delete it has not, and rsync gets
`--delete`. Expected (disk-format.md: Noticing a restore): the restore is noticed, and no older value is read.

--control copies only `log/` back.
"""
# Variants: --delete

import subprocess
import sys
import time

import claims_lab as c
import lab

DELETE = "--delete" in sys.argv
rover, lander = nodes = c.team(2)
c.start(nodes)
if not DELETE:
    rover.stop()
    c.start([rover])


def put(value: str) -> None:
    if rover.call("put", "map.coarse", "k", value, "--replicated").returncode:
        c.give_up("no write")
    time.sleep(2)


put("old")
backup = lab.FOLDER / "backup"
subprocess.run(["rsync", "-a", "--exclude=*.sock", f"{rover.dir}/", f"{backup}/"], check=True)
put("new")
rover.stop()
lander.stop()
time.sleep(1)
part = "log/" if c.CONTROL else ""
subprocess.run(
    ["rsync", "-rc", "--inplace", *["--delete"] * DELETE, f"{backup}/{part}", f"{rover.dir}/{part}"],
    check=True,
)
read = rover.start().call("get", "map.coarse", "k")
lab.verdict(b"old" not in read.stdout, f"after 'new' was replicated, get gives {read.stdout} {read.stderr}")
