"""An export that has exited with 0 has all that the node holds.

A log is exported to a card, which then loses power. The file is gone.
--control: `sync` comes first.
"""

import lab

lab.own_mounts()

import fcntl
import os
import struct

from operator_lab import CONTROL, put, run

image, card = lab.FOLDER / "image", lab.FOLDER / "card"
card.mkdir()
run("truncate", "-s", "32M", image)
run("mkfs.ext4", "-q", image)
run("mount", "-o", "loop", image, card)
lab.mounts.append(card)
node = lab.team(2)[0].start()
for number in range(20):
    put(node, "finding", number, "ice")
node.stop()
run(lab.RILLE, "export", node.dir, "--type", "finding", "-o", file := card / "shift.jsonl")
if CONTROL:
    run("sync", "-f", card)
handle = os.open(card, os.O_RDONLY)
fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush.
os.close(handle)
run("umount", card)
run("mount", "-o", "loop", image, card)
count = len(file.read_text().splitlines()) if file.exists() else "no file, and none"
lab.verdict(count == 20, f"after the power cut the export has {count} of 20 records")
