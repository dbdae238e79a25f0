"""A saved record survives a power cut (P1). On ext4 without a journal, a cut in the middle of a commit's fsync loses earlier commits.

Model-written. On a used disk the tail has over four extents, so they lie in a block of their own. A commit that lengthens the tail writes that block
before the inode. If the power fails in between, `e2fsck` finds a written extent beyond the file's length, and clears all of it, with the saved commits
that it holds. A frozen node is never inside an fsync, so here a cut is a reflink of the loop device's file, which XFS makes at one instant.

With --control the file system has a journal. Needs root, loop devices, e2fsprogs and xfsprogs.
"""

import contextlib
import os
import random
import threading
import time

import rille

import lab
from cuts_lab import Disk, memory, mount_point, run

ram, images = memory(), mount_point("images")
run(f"truncate -s 1G {ram}/x; mkfs.xfs -q {ram}/x; mount -o loop {ram}/x {images}")
disk = Disk(images)
(used := disk.root / "used").mkdir()
with contextlib.suppress(OSError):
    for number in range(10_000):
        (used / str(number)).write_bytes(bytes(400_000 if number % 2 else 4096))
run(f"sync -f {used}; rm {used}/*[13579]; sync -f {used}")
node, saved = disk.start_node(), []


def write() -> None:
    client = rille.Client(node.dir)
    while True:
        with contextlib.suppress(rille.DiskFull):
            saved.append(client.write("finding", str(len(saved)), b"basalt"))
            client.write("map.coarse", str(random.randrange(5)), os.urandom(100_000))
        time.sleep(0.002)


threading.Thread(target=write, daemon=True).start()
cuts, stops, losses, end = 0, 0, [], time.monotonic() + 90
while time.monotonic() < end and len(losses) < 3:
    time.sleep(random.uniform(0, 0.02))
    cuts, owed = cuts + 1, len(saved)
    run(f"rm -f {disk.cut}; cp --reflink=always {disk.image} {disk.cut}")
    stops += (has_stopped := disk.stops_boot())
    if (has_stopped or cuts % 20 == 0) and (lost := disk.lost_findings(owed)):
        losses.append(lost)
lab.need(lambda: len(saved) > 100, 0, "too little was written")
lab.verdict(not losses, f"of {cuts} cuts, `e2fsck -p` gave up after {stops}; saved findings lost: {losses}")
