"""After a passing write error at a new segment, a node stays down until its file system is mounted again.

The disk is ext4 on a thin volume, whose pool is empty for a second at a time. A program writes all the while.
Expected: "After a failed commit the node reopens its log until that works", so it is back each time. Needs root, a loop device and e2fsprogs.
--control: the pool always has room.
--large-blocks: the file system has blocks of 4 KiB, and not 1 KiB.
"""

import contextlib
import os
import random
import subprocess
import sys
import threading
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, team

node = team(
    2, top='disk_budget = "4MiB"', types='[[type]]\nname = "own"\npolicy = "none"\nurgency = "key"\n'
)[0]
pool = lab.FOLDER / "pool"
script = """mkdir "$1"; mount -t tmpfs -o size=250M pool "$1"; fallocate -l 200M "$1/image"
mkfs.ext4 -q -b "$2" -E nodiscard,lazy_itable_init=1,lazy_journal_init=1 "$1/image"
mv "$0" "$0.new"; mkdir "$0"
mount -o loop,noinit_itable "$1/image" "$0"; cp -a "$0.new"/. "$0"; sync -f "$0"; fstrim "$0" """
block = "4096" if "--large-blocks" in sys.argv else "1024"
subprocess.run(["sh", "-ec", script, node.dir, pool, block], check=True)
lab.mounts += [node.dir, pool]
node.start()


def write() -> None:
    client = rille.Client(node.dir, patience=0.2)
    while True:
        with contextlib.suppress(rille.Error):
            client.write("own", str(random.randrange(4)), os.urandom(random.choice([200, 20_000, 150_000])))
        time.sleep(0.02)


def resize(size: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", pool], capture_output=True)


threading.Thread(target=write, daemon=True).start()
end, faults = time.monotonic() + 80, 0
while time.monotonic() < end:
    time.sleep(random.random())
    space, faults = os.statvfs(pool), faults + 1
    CONTROL or resize((space.f_blocks - space.f_bfree) * space.f_frsize)
    time.sleep(1)
    resize(250 * lab.MIB)
    probe = subprocess.run(["sh", "-c", 'date > "$0" && sync "$0"', node.dir / "probe"], capture_output=True)
    lab.need(lambda probe=probe: probe.returncode == 0, 0, "ext4 has given up")
    if node.call("status", "--patience", "25s").returncode:
        last = max((node.dir / "log").glob("*.log"))
        error = node.log().split("/log: ")[-1][:70]
        lab.verdict(
            False, f"down after fault {faults}: {error}; the last segment has {last.stat().st_size} bytes"
        )
lab.verdict(True, f"up after {faults} faults, of which {node.log().count('a commit failed')} failed a commit")
