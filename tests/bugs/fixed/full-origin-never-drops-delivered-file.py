"""Full nodes that meet drain, and an origin drops its copy of a file that every recipient has.

A rover has queued a file of 65 MB, and other files then fill its disk. It meets the lander, which gets all of the file. The rover goes on
listing it as `sending`, and never drops the copy that would make room.
--control: the disk has room.
"""

import lab

lab.own_mounts()

import os
import time

import rille

from files_lab import CONTROL, Team, made, need, small_disk, until, verdict
from ops_lab import attempt

team = Team("rover", "lander", rate_bps=10_000_000)
small_disk(team.nodes[0], 200)
rover, lander = team.start()
team.groups()
scan = b"".join(os.urandom(1000) + bytes(64_000) for _ in range(1000))
assert rover.call("send", "file", made("scan", scan), "--carry").returncode == 0
time.sleep(20)
# The marker follows the last chunk.
next(it for it in rille.Client(rover.dir).subscribe("file<64M") if it.key.endswith(".0"))
if not CONTROL:
    attempt("dd", "if=/dev/zero", f"of={rover.dir}/other", "bs=4k")
team.groups([rover, lander])
need(lambda: [it["state"] for it in lander.transfers()] == ["whole"], 30, "the scan did not arrive")
until(lambda: rover.transfers()[0]["state"] == "delivered", 45, 1)
file = rover.transfers()[0]
verdict(
    file["state"] == "delivered",
    f"the lander has it whole; the rover says {file['state']}, {file['recipients']}, {rover.problems()}",
)
