#!/usr/bin/env python3
"""Root fills the disk of a node that runs as another user, and has history to prune and compact. Then the same in two steps,
of which the first leaves 280 kB for a seal.

Expected: poses are saved throughout, and after a restart. Each disk is an ext4 image with its usual 5% for root, in a
mount namespace of the script's own. With --control nothing fills them.
"""

import contextlib
import os
import signal
import subprocess
import time

import field_lab as helper

helper.own_mounts()
import rille

import lab

NOBODY, program = 65534, lab.FOLDER / "rille"
lab.FOLDER.chmod(0o755)
program.touch()
# The other user may not be let into the directory of the build.
subprocess.run(["mount", "--bind", lab.RILLE, program], check=True)
lab.RILLE = str(program)


def fill(node: lab.Node, left: int) -> None:
    """The node is paused, so that it finds the disk as it ends up."""
    node.process.send_signal(signal.SIGSTOP)
    other = os.open(node.dir.parent / f"other-{left}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    disk = os.statvfs(node.dir)
    with contextlib.suppress(OSError):
        os.posix_fallocate(other, 0, disk.f_bavail * disk.f_frsize - left)
    with contextlib.suppress(OSError):
        while not left:
            os.write(other, bytes(1 << 16))
    os.close(other)
    node.process.send_signal(signal.SIGCONT)


def poses(client: rille.Client, count: int) -> None:
    for _ in range(count):
        with contextlib.suppress(rille.OverRate):
            client.write("pose", "me", os.urandom(60))
        time.sleep(0.05)


def play(name: str, tiles: int, history: str, steps: list[int]) -> str:
    home, teammate = lab.team(2, rate_bps=200_000_000)
    disk = lab.FOLDER / name
    disk.mkdir()
    make = (
        f"truncate -s 128M {disk}.img && mkfs.ext4 -q -b 4096 {disk}.img && mount -o loop {disk}.img {disk}"
    )
    if subprocess.run(
        f"{make} && cp -r {home.dir} {disk}/n && chown -R {NOBODY} {disk}/n", shell=True
    ).returncode:
        helper.give_up("cannot mount a small disk")
    (disk / "n.log").symlink_to(lab.FOLDER / f"{name}.log")
    node = lab.Node(disk / "n").start("setpriv", f"--reuid={NOBODY}")
    teammate.start()
    try:
        with rille.Client(node.dir, patience=10) as client:
            for number in range(tiles):
                client.write("map.coarse", f"k{number}", os.urandom(50_000))
                receipt = client.write(history, f"f{number}", os.urandom(50_000))
            client.wait_replicated(receipt, timeout=120)
            poses(client, 20)
            for left in () if helper.CONTROL else steps:
                fill(node, left)
                poses(client, 60)
            node.kill()
            node.start("setpriv", f"--reuid={NOBODY}")
            poses(client, 20)
    except rille.Error as error:
        return f"{name}: {error!r}. "
    finally:
        node.kill(), teammate.kill()
        subprocess.run(["umount", "-l", disk])
    return ""


failures = play("compaction", 150, "map.fine", [0]) + play("seal", 25, "map.coarse", [280_000, 0])
subprocess.run(["umount", "-l", program])
lab.verdict(not failures, failures or "every pose was saved")
