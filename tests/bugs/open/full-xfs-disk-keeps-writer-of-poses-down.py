#!/usr/bin/env python3
"""On XFS, a node does not start again after a stray file has filled its disk once.

The budget is 4 MiB. The node writes 300 poses after the disk has filled, and is then killed. Nothing takes more room.
Expected: it starts, since room is set aside against programs that fill the disk (deployment.md). --control: the disk has ext4.
"""

import contextlib
import os
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille

from record_lab import kind, team

BUDGET = next((word for word in sys.argv if word.endswith("MiB")), "4MiB")
radio, nodes = team(
    2, [kind("pose", "latest", "time-sensitive", expiry="2s")], top=f'disk_budget = "{BUDGET}"'
)
radio.groups(nodes)
node, make = nodes[0], "mkfs.ext4 -q -m0" if lab.CONTROL else "mkfs.xfs -q"
script = f'mv "$0" "$0.new"; mkdir "$0"; truncate -s 300M "$1"; {make} "$1"; mount -o loop "$1" "$0"; cp -a "$0.new"/. "$0"'
subprocess.run(
    ["sh", "-ec", script + '; fallocate -l 200M "$0/other"', node.dir, lab.FOLDER / "image"], check=True
)
lab.mounts.append(node.dir)
for each in nodes:
    each.start()
time.sleep(2)
subprocess.run(["dd", "if=/dev/zero", f"of={node.dir}/stray", "bs=4096"], capture_output=True)
for starts in range(1, 7):
    with rille.Client(node.dir) as client:
        for _ in range(300):
            with contextlib.suppress(rille.DiskFull):
                client.write("pose", "p", os.urandom(400))
            time.sleep(0.02)
    node.kill()
    node.launch()
    if node.call("status", "--patience", "5s").returncode:
        log = (node.dir.parent.parent / "n0.log").read_text()
        lab.verdict(False, f"start {starts} failed: {log.splitlines()[-1].split(': ')[-1]}")
lab.verdict(True, "it started each time")
