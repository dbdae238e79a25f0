"""A kill is no disk fault, so a node that is alone answers reads after it.

A node runs on Btrfs, and is killed just after it has set room aside for its tail (strace). That has left the file's two times apart.
--control: ext4.
"""

import lab

lab.own_mounts()

import contextlib
import os
import shutil
import subprocess
import threading

import rille

from operator_lab import run
from values_lab import Team

disk, image = lab.FOLDER / "disk", lab.FOLDER / "image"
disk.mkdir()
run("truncate", "-s", "300M", image)
run("mkfs.ext4" if lab.CONTROL else "mkfs.btrfs", image)
run("mount", "-o", "loop", image, disk)
lab.mounts.append(disk)
team = Team("ab")
a, b = team.nodes
a.dir = shutil.copytree(a.dir, disk / "a")
team.start()
a.client().write("map.coarse", "k", b"v")
b.stop()


def look_at(tail, process) -> None:
    """The kernel gives a file finer times while somebody looks at them."""
    while process.poll() is None:
        tail.stat()


for kills in range(1, 21):
    tail = max((a.dir / "log").glob("*.log"))
    options = [
        "-f",
        "-o",
        os.devnull,
        "-P",
        tail,
        "-e",
        "trace=utimensat",
        "-e",
        "inject=utimensat:signal=KILL",
    ]
    tracer = subprocess.Popen(["strace", *options, "-p", str(a.process.pid)], stderr=subprocess.PIPE)
    tracer.stderr.readline()
    threading.Thread(target=look_at, args=(tail, a.process), daemon=True).start()
    with contextlib.suppress(rille.Error), a.client(patience=0.1) as client:
        client.write("diagnostics", "", os.urandom(700_000))
    a.kill(), tracer.wait(), a.start()
    try:
        a.value("map.coarse", "k")
    except rille.CatchingUp:
        lab.verdict(False, f"after kill {kills} the node takes its disk for a backup")
lab.verdict(True, "no kill has passed for a restore")
