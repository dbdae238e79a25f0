"""On ext4 without a journal, a power cut soon after the checkpoints were written anew loses saved records.

The new checkpoint is renamed over the old one, whose blocks are freed without a sync, so the disk still has its inode. A new segment takes
them, and `e2fsck` then repairs the old checkpoint at that segment's cost. A node rewrites some of 6,000 keys and writes small findings. A cut
is a copy of the loop device's file, while the node is frozen and nothing is being written.
The loss is rare. Far more often `e2fsck -p` only refuses to go on, which stops a robot's boot, so that fails too,
if it follows one cut in twenty. A cut between the syncs of a directory and an inode can always cause it.
With --control the file system has a journal. Needs root, a loop device and e2fsprogs.
"""

import json
import os
import random
import signal
import subprocess
import threading
import time

import rille

import lab
from record_lab import kind

lab.own_mounts()
ram, disk, copy = (lab.FOLDER / name for name in ("ram", "disk", "copy"))
for folder in (disk, copy, ram):
    folder.mkdir()
    lab.mounts.append(folder)


def run(script: str, check: bool = True) -> subprocess.CompletedProcess:
    return subprocess.run(script, shell=True, check=check, capture_output=True, text=True)


journal = "" if lab.CONTROL else "-O ^has_journal"
run(f"mount -t tmpfs none {ram}; truncate -s 64M {ram}/image")
run(f"mkfs.ext4 -q -b 4096 {journal} -E lazy_itable_init=0 {ram}/image; mount -o loop {ram}/image {disk}")
run(f"{lab.RILLE} init {disk}/team --nodes a,b --addresses {lab._free_addresses(2)}")
link = lab.FOLDER / "a"
link.symlink_to(disk / "team" / "a")
(link / "team.toml").write_text((link / "team.toml").read_text() + kind("tile", "latest", "key"))
run(f"sync -f {disk}")
node, saved = lab.Node(link).start(), 0


def checkpoint() -> int:
    file = link / "log/checkpoint-b"
    return file.stat().st_ino if file.exists() else 1


def write() -> None:
    global saved
    client = rille.Client(link)
    while True:
        try:
            if random.random() < 0.2:
                client.write("finding", str(saved), b"basalt")
                saved += 1
            elif random.random() < 0.1:
                client.write_batch([("tile", f"{random.randrange(6000):0100}", b"v") for _ in range(60)])
            else:
                client.write("tile", str(random.randrange(5)), os.urandom(random.choice([50, 3000, 100_000])))
        except rille.DiskFull:
            time.sleep(0.01)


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
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    owed = saved
    is_steady = not run(
        f"cp --sparse=always {ram}/image {ram}/cut && cmp {ram}/image {ram}/cut", False
    ).returncode
    node.process.send_signal(signal.SIGCONT)
    if not is_steady:
        continue
    cuts += 1
    stops += run(f"e2fsck -p {ram}/cut", False).returncode >= 4
    repairs = run(f"e2fsck -fy {ram}/cut; e2fsck -fy {ram}/cut", False).stdout
    run(f"mount -o loop {ram}/cut {copy}")
    lines = run(f"{lab.RILLE} export {copy}/team/a --type finding", False).stdout.splitlines()
    run(f"umount {copy}")
    lost = {str(number) for number in range(owed)} - {json.loads(line).get("key") for line in lines}
    if lost:
        losses.append((len(lost), "deleted a file" if "Delete file? yes" in repairs else "other"))
        print(*(line for line in repairs.splitlines() if "inode #" in line or "Clear?" in line), sep="\n")
lab.need(lambda: cuts > 0, 1, "the disk was never at rest")
lab.verdict(
    not losses and stops < cuts / 20,
    f"of {cuts} cuts, `e2fsck -p` gave up after {stops}; saved findings lost: {losses}",
)
