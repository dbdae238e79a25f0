"""The bridge's spool outlasts a power cut (ros2.md). On ext4 without a journal, a cut inside its fsync loses earlier messages.

Model-written. The node is down, and a program publishes one message at a time. Once one is in the spool, those before it are synced.
A cut is a reflink of the loop device's file, as in `power-cut-inside-fsync-loses-records-without-journal`.
With --control the file system has a journal. Needs root, loop devices, e2fsprogs and xfsprogs.
"""

import contextlib
import itertools
import re
import subprocess
import threading
from pathlib import Path

from connectors_lab import CONTROL, lab, need, robots, verdict

disk, copy, images, ram = (lab.FOLDER / name for name in ("disk", "copy", "images", "ram"))
for folder in (disk, copy, images, ram):
    folder.mkdir()
    lab.mounts.append(folder)


def run(script: str, check: bool = True) -> None:
    subprocess.run(script, shell=True, check=check, capture_output=True)


def spooled(root: Path) -> set[int]:
    files = root.glob("state/*/*.spool/*")
    return {int(number) for file in files for number in re.findall(rb"note-(\d+)_", file.read_bytes())}


journal = "" if CONTROL else "-O ^has_journal"
run(f"mount -t tmpfs none {ram}; truncate -s 1G {ram}/x; mkfs.xfs -q {ram}/x; mount -o loop {ram}/x {images}")
run(f"truncate -s 64M {images}/live; mkfs.ext4 -q -b 4096 {journal} -E lazy_itable_init=0 {images}/live")
run(f"mount -o loop {images}/live {disk}; mkdir {disk}/used")
with contextlib.suppress(OSError):
    for number in range(10_000):
        (disk / f"used/{number}").write_bytes(bytes(100_000 if number % 2 else 4096))
run(f"sync -f {disk}; rm {disk}/used/*[13579]; sync -f {disk}")

_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
notes = rover.start_bridge("--state", str(disk / "state")).program().publisher("/notes")
need(lambda: notes.write("first") or rover.stored("finding", "/notes"), "the bridge saves a message", 90)
rover.node.stop()
run(f"sync -f {disk}")
synced, MOST = 0, 1500


def publish() -> None:
    global synced
    for number in range(MOST):
        notes.write(f"note-{number}", 5000)
        need(lambda: number in spooled(disk), "the message is spooled", 90)
        synced = number


(publisher := threading.Thread(target=publish, daemon=True)).start()
losses = []
for cuts in itertools.count(1):
    owed = synced
    run(f"rm -f {images}/cut; cp --reflink=always {images}/live {images}/cut")
    run(f"e2fsck -fy {images}/cut; e2fsck -fy {images}/cut", False)
    run(f"mount -o loop {images}/cut {copy}")
    if lost := set(range(owed)) - spooled(copy):
        losses.append(len(lost))
    run(f"umount {copy}")
    if losses or not publisher.is_alive():
        break
lab.need(lambda: losses or synced == MOST - 1, 0, "the spool has stopped")
verdict(not losses, f"spooled messages lost in {cuts} cuts: {losses}")
