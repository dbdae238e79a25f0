"""On a Btrfs with no snapshot, a node that is full of history refuses all bulk writes for seconds on end, and blames a snapshot.

Btrfs frees a removed segment only with its next commit. The node counts those bytes as withheld, and prunes no more. So it takes only one
headroom of writes for each commit of the file system, and nothing forces one. A node without a budget writes 4 MiB/s on 160 MiB.
With --control the file system is XFS. Needs root, a loop device, btrfs-progs and xfsprogs.
"""

import os
import shutil
import subprocess
import time

import rille

import lab
from lab import MIB
from record_lab import kind

lab.own_mounts()
ram, disk = lab.FOLDER / "ram", lab.FOLDER / "disk"
for folder in (disk, ram):
    folder.mkdir()
    lab.mounts.append(folder)


def run(script: str) -> None:
    subprocess.run(script, shell=True, check=True, capture_output=True)


make = "mkfs.xfs" if lab.CONTROL else "mkfs.btrfs"
run(f"mount -t tmpfs none {ram}; truncate -s 400M {ram}/i; {make} -q {ram}/i; mount -o loop {ram}/i {disk}")
run(f"fallocate -l {shutil.disk_usage(disk).free - 160 * MIB} {disk}/ballast")
run(f"{lab.RILLE} init {disk}/team --nodes a,b --rate-bps 1000000000 --addresses {lab._free_addresses(2)}")
rover, lander = lab.Node(lab.FOLDER / "a"), lab.Node(shutil.move(disk / "team/b", ram / "b"))
rover.dir.symlink_to(disk / "team/a")
for node, budget in (lander, "disk_budget = 100_000_000\n"), (rover, ""):
    file = node.dir / "team.toml"
    file.write_text(budget + file.read_text() + kind("scan", "all", "mission-critical"))
    node.start()
client = rille.Client(rover.dir)
while shutil.disk_usage(disk).free > 60 * MIB:
    client.write("scan", "", os.urandom(MIB // 4))
time.sleep(10)
start = last = time.monotonic()
taken, refused, longest, cause = 0, 0, 0, ""
while (now := time.monotonic()) < start + 75:
    try:
        client.write("scan", "", os.urandom(MIB // 4))
        taken, last = taken + 1, now
    except rille.DiskFull as refusal:
        refused += 1
        if now - last > longest:
            longest, cause = now - last, str(refusal)
    time.sleep(max(0, now + 1 / 16 - time.monotonic()))
lab.verdict(
    longest < 3, f"{taken} writes taken and {refused} refused, for up to {longest:.1f} s on end: {cause}"
)
