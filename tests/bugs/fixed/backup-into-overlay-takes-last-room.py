"""`rille backup` "fails rather than take the last 48 MiB of the node's disk" (recovery.md).

The node's directory is a volume, and the backup goes into a container's own file system: an overlay whose upper layer is on the same disk.
--control: it goes to that disk directly, and is refused.
"""

import os
import subprocess

import rille

import lab
from lab import MIB

lab.own_mounts()
disk, container = lab.FOLDER / "disk", lab.FOLDER / "container"
lab.mounts += [container, disk]
script = f"""mkdir {disk} {container}; mount -t tmpfs -o size=200m disk {disk}; cd {disk}; mkdir image upper work backups
    mount -t overlay -o lowerdir=image,upperdir=upper,workdir=work overlay {container}
    mkdir volume; {lab.RILLE} init volume/team --nodes a,b --addresses {lab._free_addresses(2)}"""
subprocess.run(["sh", "-ec", script], check=True, capture_output=True)
node = lab.Node(disk / "volume/team/a").start()
client = rille.Client(node.dir)
for _ in range(42):
    client.write("image", "k", os.urandom(2 * MIB))

done = node.call("backup", (disk / "backups" if lab.CONTROL else container) / "backup")
left = os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize
written = node.call("put", "image", "k", data=os.urandom(MIB))
lab.verdict(
    left >= 48 * MIB,
    f"the backup ended with {done.returncode} and left {left // MIB} MiB; a write then ended with {written.returncode}",
)
