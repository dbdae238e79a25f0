"""A node's `log/` is a link to a data disk, and the operator backs the node up to that disk.

The backup must fail rather than take the last 48 MiB there. With --control, the whole directory is on the data disk.
"""

import random
import shutil
import subprocess
import time

import lab

lab.own_mounts()

import rille

from lab import CONTROL, FOLDER, MIB, need, verdict

disk = FOLDER / "data"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={150 * MIB}", "none", disk], check=True)
lab.mounts.append(disk)
lander, rover = lab.team(2, 200_000_000)
moved = lander.dir if CONTROL else lander.dir / "log"
moved.symlink_to(shutil.move(moved, disk / moved.name))
lander.start(), rover.start()


def images() -> int:
    with rille.Client(lander.dir) as client:
        return sum(hasattr(event, "payload") for event in client.subscribe(["image"], follow=False))


with rille.Client(rover.dir) as client:
    receipts = [client.write("image", "", random.randbytes(MIB)) for _ in range(66)]
    need(lambda: client.wait_replicated(receipts[-1], timeout=40), 1, "the images did not arrive")
before = images()
done = lander.call("backup", disk / "monday")
left = shutil.disk_usage(disk).free // MIB
time.sleep(5)
verdict(
    done.returncode == 1 or left >= 48,
    f"the backup exited with {done.returncode} and left {left} MiB, and the node has {images()} of its {before} images",
)
