"""On ext4 without a journal, a power cut soon after the checkpoints were written anew loses saved records.

The new checkpoint is renamed over the old one, whose blocks are freed without a sync, so the disk still has its inode. A new segment takes
them, and `e2fsck` then repairs the old checkpoint at that segment's cost. A node rewrites some of 6,000 keys and writes small findings. A cut
is a copy of the loop device's file, while the node is frozen and nothing is being written.
The loss is rare. Far more often `e2fsck -p` only refuses to go on, which stops a robot's boot, so that fails too,
if it follows over two cuts. A cut between the syncs of a directory and an inode can always cause it, which is about one in 1,600.
With --large-inodes each has a block of its own, so that no sync of another file saves the old checkpoint's by chance. The loss is then common,
and only that is judged: `e2fsck -p` refuses after nearly every cut there.
With --control the file system has a journal. Needs root, a loop device and e2fsprogs.
"""
# Variants: --large-inodes

import os
import random
import sys
import threading
import time

import rille

import lab
from cuts_lab import Disk, memory
from record_lab import kind

LARGE_INODES = "--large-inodes" in sys.argv
disk = Disk(memory(), "-I 4096 -N 256" * LARGE_INODES)
node, saved = disk.start_node(kind("tile", "latest", "key")), []


def write() -> None:
    client = rille.Client(node.dir)
    while True:
        try:
            if random.random() < 0.2:
                saved.append(client.write("finding", str(len(saved)), b"basalt"))
            elif random.random() < 0.1:
                client.write_batch([("tile", f"{random.randrange(6000):0100}", b"v") for _ in range(60)])
            else:
                client.write("tile", str(random.randrange(5)), os.urandom(random.choice([50, 3000, 100_000])))
        except rille.DiskFull:
            time.sleep(0.01)


def checkpoint() -> int:
    file = node.dir / "log/checkpoint-b"
    return file.stat().st_ino if file.exists() else 1


threading.Thread(target=write, daemon=True).start()
last = since = 0
cuts, stops, losses, end = 0, 0, [], time.monotonic() + 100
while time.monotonic() < end and len(losses) < 2:
    # Any moment will do, but the second after a new checkpoint is the likeliest.
    if (now := checkpoint()) != last:
        last, since = now, time.monotonic()
    time.sleep(random.uniform(0.02, 0.1))
    if time.monotonic() > since + 1.5:
        continue
    if (owed := disk.cut_at_rest(node, saved)) is None:
        continue
    cuts += 1
    stops += disk.stops_boot()
    if lost := disk.lost_findings(owed):
        losses.append(lost)
lab.need(lambda: cuts > 0, 1, "the disk was never at rest")
lab.verdict(
    not losses and (LARGE_INODES or stops <= 2),
    f"of {cuts} cuts, `e2fsck -p` gave up after {stops}; saved findings lost: {losses}",
)
