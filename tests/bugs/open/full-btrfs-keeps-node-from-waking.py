#!/usr/bin/env python3
"""Opening needs no room, and poses go on when other programs fill the disk.

A node runs on a Btrfs image with mixed block groups (`mkfs.btrfs -M`, which its manual advises for small devices), in a mount namespace
of the script's own. Another program fills it with one file, and the node sleeps. Expected: it starts, and takes a pose.
`--files`: plain `mkfs.btrfs`, and the other program also makes empty files until that fails. `--control`: nothing fills it.
"""

import contextlib
import itertools
import sys

import lab

lab.own_mounts()

from operator_lab import CONTROL, put, run, start

a, _ = lab.team(2)
disk, image, names = lab.FOLDER / "disk", lab.FOLDER / "image", itertools.count()
disk.mkdir()
run("truncate", "-s", "120M", image)
run("mkfs.btrfs", *([] if "--files" in sys.argv else ["-M"]), image)
run("mount", "-o", "loop", image, disk)
run("cp", "-r", a.dir, disk / "n0")
a.dir = disk / "n0"
(disk / "n0.log").symlink_to(lab.FOLDER / "n0.log")


def fill() -> None:
    with contextlib.suppress(OSError), open(disk / "junk", "ab", buffering=0) as file:
        for size in (1 << 20, 1 << 15, 1 << 12):
            with contextlib.suppress(OSError):
                while file.write(bytes(size)):
                    pass
    with contextlib.suppress(OSError):
        while "--files" in sys.argv:
            (disk / f"{next(names):0250}").touch()


assert start(a)
put(a, "pose", "p", "here")
works = True
for sleep in range(3):
    CONTROL or fill()
    a.kill()
    if not (works := start(a) and a.call("put", "pose", "p", "there").returncode == 0):
        break
said = "it takes poses" if works else (lab.FOLDER / "n0.log").read_text().strip().splitlines()[-1]
reserve = (a.dir / "log/reserve").stat().st_size
a.kill()
run("umount", "-l", disk)
lab.verdict(works, f"after sleep {sleep + 1}, with a reserve of {reserve} bytes: {said}")
