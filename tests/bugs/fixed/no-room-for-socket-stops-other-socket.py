#!/usr/bin/env python3
"""Opening needs no room, and poses go on when other programs fill the disk.

A node has a second socket on another file system, as under its systemd unit. Its directory has no room for a socket, whatever the log
gives back, as on Btrfs without metadata. Here it is a tmpfs without inodes, in a mount namespace of the script's own, and the log is
elsewhere. Expected: the node takes a pose at the second socket, and makes the first once it can. `--control`: nothing fills it.
"""

import contextlib
import itertools
import subprocess

import lab

lab.own_mounts()

from operator_lab import CONTROL, run, stop, until

a, _ = lab.team(2)
stop(a.start())
disk, other, log = lab.FOLDER / "disk", lab.FOLDER / "run", lab.FOLDER / "log"
disk.mkdir(), other.mkdir()
(a.dir / "log").rename(log)
run("mount", "-t", "tmpfs", "-o", "nr_inodes=64", "none", disk)
run("cp", "-r", a.dir, disk / "n0")
a.dir = disk / "n0"
(a.dir / "log").symlink_to(log)
with contextlib.suppress(OSError):
    for number in () if CONTROL else itertools.count():
        (disk / f"junk-{number}").touch()

lab.started.append(subprocess.Popen([lab.RILLE, "node", a.dir, "--socket", other]))
put = subprocess.run([lab.RILLE, "put", "pose", "p", "-n", other, "--patience", "10s"], input=b"here")
for junk in disk.glob("junk-*"):
    junk.unlink()
has_both = put.returncode == 0 and until(lambda: a.call("status").returncode == 0, 30)
run("umount", "-l", disk)
lab.verdict(has_both, f"takes a pose: {put.returncode == 0}; answers in its directory afterwards: {has_both}")
