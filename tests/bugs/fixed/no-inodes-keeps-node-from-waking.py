#!/usr/bin/env python3
"""Opening needs no room, and poses go on when other programs fill the disk.

A node runs on a tmpfs of its own (in a private mount namespace), on which another program uses up the inodes. It still takes
poses. It is stopped for its sleep, the other program takes the inode that this frees, and the node is started.
Expected: it starts, and takes a pose. `--control` fills the blocks in place of the inodes.
"""

import itertools
import shutil

import lab

lab.own_mounts()

from operator_lab import CONTROL, last_words, put, run, start, stop

a, _ = lab.team(2)
disk = lab.FOLDER / "disk"
disk.mkdir()
run("mount", "-t", "tmpfs", "-o", "size=64m,nr_inodes=200", "none", disk)
a.dir = shutil.copytree(a.dir, disk / "n0")
names = itertools.count()


def fill() -> None:
    try:
        while True:
            (disk / f"junk-{next(names)}").write_bytes(bytes(1 << 20 if CONTROL else 0))
    except OSError:
        pass


assert start(a)
put(a, "finding", "f", "basalt")
fill()
put(a, "pose", "p", "here")
stop(a)
fill()
works = start(a) and a.call("put", "pose", "p", "there").returncode == 0
said = "it takes poses" if works else last_words(a)
a.kill()
run("umount", "-l", disk)
lab.verdict(works, f"after its sleep: {said}")
