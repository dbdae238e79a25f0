#!/usr/bin/env python3
"""Root fills the disk of a node that runs as another user, and goes on taking what comes free. The node is restarted twice.

Expected: poses are saved throughout, and each start works. The disk is an ext4 image with its usual 5% for root, in a
mount namespace of the script's own. `--xfs` and `--btrfs` take those instead. With --control nothing fills it.
"""

import contextlib
import os
import subprocess
import sys

import field_lab as helper

helper.own_mounts()
import rille

import lab

POSES, NOBODY = 500, 65534
kind = next((word[2:] for word in sys.argv if word in ("--xfs", "--btrfs")), "ext4")
disk, image, program = lab.FOLDER / "disk", lab.FOLDER / "image", lab.FOLDER / "rille"
disk.mkdir()
lab.FOLDER.chmod(0o755)
program.touch()
size, options = ("64M", "-b 4096") if kind == "ext4" else ("300M", "")
make = f"truncate -s {size} {image} && mkfs.{kind} -q {options} {image} && mount -o loop {image} {disk}"
# The other user may not be let into the directory of the build.
if subprocess.run(f"{make} && mount --bind {lab.RILLE} {program}", shell=True).returncode:
    helper.give_up("cannot mount a small disk")
home = lab.team(2)[0].dir
subprocess.run(f"cp -r {home} {disk}/node && chown -R {NOBODY} {disk}/node", shell=True, check=True)
(disk / "node.log").symlink_to(lab.FOLDER / "node.log")
node, lab.RILLE = lab.Node(disk / "node"), str(program)
other = os.open(disk / "other", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def fill() -> None:
    for size in () if helper.CONTROL else (1 << 20, 1 << 16, 1 << 12):
        with contextlib.suppress(OSError):
            while os.write(other, bytes(size)):
                pass
        with contextlib.suppress(OSError):
            os.fsync(other)


saved, failure = 0, ""
try:
    for boot in range(3):
        with rille.Client(node.start("setpriv", f"--reuid={NOBODY}").dir, patience=3) as client:
            for number in range(POSES):
                if number % 50 == 10:
                    fill()
                while True:
                    with contextlib.suppress(rille.OverRate):
                        client.write("pose", "me", os.urandom(60))
                        break
                saved += 1
        node.kill() if boot else (node.process.terminate(), node.process.wait())
        fill()
except rille.Error as error:
    failure = f"{error!r}\n{(lab.FOLDER / 'node.log').read_text()[-600:]}"
left = (node.dir / "log/reserve").stat().st_size
node.kill()
subprocess.run(["umount", "-l", disk, program])
lab.verdict(
    not failure, f"{saved} of {3 * POSES} poses were saved, and the reserve has {left} bytes. {failure}"
)
