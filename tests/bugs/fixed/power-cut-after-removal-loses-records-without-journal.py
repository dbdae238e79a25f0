"""On ext4 without a journal, a power cut soon after compaction has removed a segment loses saved records, and `e2fsck -p` stops the boot.

The removal is not synced, so the disk still has the old inode, while a new segment has taken its blocks. If one of those held the old
file's extents, `e2fsck` cannot part the two, and deletes the new segment. A node rewrites a few tiles and writes small findings. A cut is a
copy of the loop device's file, while the node is frozen and nothing is being written.
With --control the file system has a journal. Needs root, a loop device and e2fsprogs.
"""

import os
import random
import threading
import time

import rille

import lab
from cuts_lab import Disk, memory
from record_lab import kind

disk = Disk(memory())
node, saved = disk.start_node(kind("tile", "latest", "key")), []


def write() -> None:
    client = rille.Client(node.dir)
    while True:
        try:
            if random.random() < 0.2:
                saved.append(client.write("finding", str(len(saved)), b"basalt"))
            else:
                client.write("tile", str(random.randrange(5)), os.urandom(random.choice([50, 3000, 100_000])))
        except rille.DiskFull:
            time.sleep(0.01)


threading.Thread(target=write, daemon=True).start()
cuts, stops, losses, end = 0, 0, [], time.monotonic() + 60
while time.monotonic() < end and len(losses) < 3:
    time.sleep(random.uniform(0.02, 0.1))
    if (owed := disk.cut_at_rest(node, saved)) is None:
        continue
    cuts += 1
    stops += disk.stops_boot()
    if lost := disk.lost_findings(owed):
        losses.append(lost)
lab.verdict(not losses, f"of {cuts} cuts, `e2fsck -p` gave up after {stops}; saved findings lost: {losses}")
