#!/usr/bin/env python3
"""Promised: "Bulk messages wait in the bridge's memory while the node is down, slow or full".

The node has no `disk_budget`, as after `rille init`, and is on a disk of 256 MiB. Another program's file, such as a bag, fills that
for five seconds and is then deleted. Meanwhile ten messages of 3 MB are published on a bulk `all` topic, which the node took before.
Expected: the node ends with all of them. With --control the file leaves 64 MiB free.
"""

import os
import shutil
import subprocess
import time

import lab
from connectors_lab import CONTROL, DDS, Robot, need, spans, verdict

disk = lab.FOLDER / "disk"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", disk], check=True)
nodes = lab.team(2, 20_000_000)
shutil.move(nodes[1].dir, disk / "n1")
nodes[1].dir.symlink_to(disk / "n1")
for node in nodes:
    node.start()
need(lambda: all(node.json("status").get("in_step") for node in nodes), "the nodes meet")
rover = Robot(nodes[1], 2, [{"name": "/scans", "type": "finding"}]).start_bridge()
publisher = rover.program().publisher("/scans")
need(lambda: publisher.matched, "discovery")
time.sleep(1)
publisher.write(0, 3_000_000)
need(lambda: rover.stored("finding", "/scans") == ["0"], "the node takes such a message")
with open(disk / "bag", "wb") as bag:
    os.posix_fallocate(bag.fileno(), 0, shutil.disk_usage(disk).free - (64 << 20 if CONTROL else 0))
time.sleep(2)
for number in range(1, 11):
    publisher.write(number, 3_000_000)
    time.sleep(0.2)
publisher.flush()
need(lambda: publisher.flushed, "the bridge acknowledges")
time.sleep(1)
(disk / "bag").unlink()
publisher.write(11, 3_000_000)
need(lambda: "11" in rover.stored("finding", "/scans"), "the node takes messages again")
got = [int(text) for text in rover.stored("finding", "/scans")]
log = rover.warnings()
rover.stop_bridge(), rover.node.kill(), subprocess.run(["umount", "-l", disk])
verdict(got == list(range(12)), f"{DDS}: of 0-11 the node has {spans(got)}; the bridge logged {log!r}")
