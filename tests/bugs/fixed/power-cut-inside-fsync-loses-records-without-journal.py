"""A saved record survives a power cut (P1). On ext4 without a journal, a cut in the middle of a commit's fsync loses earlier commits.

Model-written. On a used disk the tail has over four extents, so they lie in a block of their own. A commit that lengthens the tail writes that block
before the inode. If the power fails in between, `e2fsck` finds a written extent beyond the file's length, and clears all of it, with the saved commits
that it holds. A frozen node is never inside an fsync, so here a cut is a reflink of the loop device's file, which XFS makes at one instant.

With --control the file system has a journal. Needs root, loop devices, e2fsprogs and xfsprogs.
"""

import contextlib
import json
import os
import random
import subprocess
import threading
import time

import rille

import lab

lab.own_mounts()
disk, copy, images, ram = (lab.FOLDER / name for name in ("disk", "copy", "images", "ram"))
for folder in (disk, copy, images, ram):
    folder.mkdir()
    lab.mounts.append(folder)


def run(script: str, check: bool = True) -> subprocess.CompletedProcess:
    return subprocess.run(script, shell=True, check=check, capture_output=True, text=True)


journal = "" if lab.CONTROL else "-O ^has_journal"
run(f"mount -t tmpfs none {ram}; truncate -s 1G {ram}/x; mkfs.xfs -q {ram}/x; mount -o loop {ram}/x {images}")
run(f"truncate -s 64M {images}/live; mkfs.ext4 -q -b 4096 {journal} -E lazy_itable_init=0 {images}/live")
run(f"mount -o loop {images}/live {disk}; mkdir {disk}/used")
with contextlib.suppress(OSError):
    for number in range(10_000):
        (disk / f"used/{number}").write_bytes(bytes(400_000 if number % 2 else 4096))
run(f"sync -f {disk}; rm {disk}/used/*[13579]; sync -f {disk}")
run(f"{lab.RILLE} init {disk}/team --nodes a,b --addresses {lab._free_addresses(2)}; sync -f {disk}")
link = lab.FOLDER / "a"
link.symlink_to(disk / "team" / "a")
node, saved = lab.Node(link).start(), 0


def write() -> None:
    global saved
    client = rille.Client(link)
    while True:
        with contextlib.suppress(rille.DiskFull):
            client.write("finding", str(saved), b"basalt")
            saved += 1
            client.write("map.coarse", str(random.randrange(5)), os.urandom(100_000))
        time.sleep(0.002)


threading.Thread(target=write, daemon=True).start()
cuts, stops, losses, end = 0, 0, [], time.monotonic() + 90
while time.monotonic() < end and len(losses) < 3:
    time.sleep(random.uniform(0, 0.02))
    cuts, owed = cuts + 1, saved
    run(f"rm -f {images}/cut; cp --reflink=always {images}/live {images}/cut")
    preen = run(f"e2fsck -p {images}/cut", False)
    stops += preen.returncode >= 4
    if preen.returncode < 4 and cuts % 20:
        continue
    repairs = run(f"e2fsck -fy {images}/cut; e2fsck -fy {images}/cut", False).stdout
    run(f"mount -o loop {images}/cut {copy}")
    lines = run(f"{lab.RILLE} export {copy}/team/a --type finding", False).stdout.splitlines()
    run(f"umount {copy}")
    if lost := {str(number) for number in range(owed)} - {json.loads(line).get("key") for line in lines}:
        losses.append(len(lost))
        print(*(line for line in repairs.splitlines() if "extent exceeds" in line or "logical" in line))
lab.need(lambda: saved > 100, 0, "too little was written")
lab.verdict(not losses, f"of {cuts} cuts, `e2fsck -p` gave up after {stops}; saved findings lost: {losses}")
