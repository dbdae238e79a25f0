#!/usr/bin/env python3
"""Power cuts never look like a restore, and `rsync -a` into a directory above a running node is harmless (disk-format.md).

On an ext4 disk of its own, software is deployed with `rsync -a` into the directory above a running node. The power is cut once the node has
written that down, or after 15 s, which is before the kernel would.
Expected: the node, alone, reads its value. `--control` syncs the node's file `above` before the cut.
"""

import storage_lab as s

s.own_namespaces()

import fcntl
import os
import struct
import subprocess
import time

import lab
from operator_lab import CONTROL, get, put, run, start, stop, until

image, disk = lab.FOLDER / "image", lab.FOLDER / "disk"
disk.mkdir()
run("truncate", "-s", "128M", image)
run("mkfs.ext4", "-q", image)
run("mount", "-o", "loop", image, disk)
lab.mounts.append(disk)
made, b = lab.team(2)
robot = disk / "opt" / "robot"
robot.mkdir(parents=True)
run("cp", "-a", made.dir, robot / "node")
a = lab.Node(robot / "node")
run("sync", "-f", disk)
assert start(a) and start(b)
assert until(lambda: a.json("status").get("in_step"), 30)
stop(b)
release = lab.FOLDER / "release" / "robot"
release.mkdir(parents=True)
(release / "planner").write_text("new")
(release.parent / "VERSION").write_text("2")
os.utime(release, (time.time() - 3600,) * 2)
run("rsync", "-a", release, release.parent / "VERSION", robot.parent)


def is_written() -> bool:
    if struct.pack("<Q", robot.stat().st_ctime_ns) not in (a.dir / "above").read_bytes():
        return False
    extents = subprocess.run(["filefrag", "-v", a.dir / "above"], capture_output=True, text=True).stdout
    return "1 extent found" in extents and "delalloc" not in extents and "unwritten" not in extents


until(is_written, 15)
put(a, "map.coarse", "k", "value")
run("sync", a.dir / "above" if CONTROL else robot.parent / "VERSION")
(disk / "last").write_text("This commits the file system's journal.")
run("sync", disk / "last")
handle = os.open(disk, os.O_RDONLY)
fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush.
os.close(handle)
a.kill()
run("umount", disk)
run("mount", "-o", "loop", image, disk)
listed = (a.dir / "above").stat().st_size
assert start(a)
value = get(a, "map.coarse", "k")
lab.verdict(value == "value", f"after the power cut the node reads: {value}; `above` had {listed} bytes")
