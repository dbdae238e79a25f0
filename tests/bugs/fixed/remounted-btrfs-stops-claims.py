"""A restart costs time, and needs no operator. "A new container on the same volume" is no difference (claims/protocol.md).

A node's directory is on a Btrfs of its own. The node stops cleanly and the volume is unmounted. Something else mounts a tmpfs,
as each login and container does. The same volume is mounted at the same place, and the node starts. It takes itself for a copy.
--control: the volume is ext4.
"""

import subprocess

from files_lab import CONTROL, Team, folder, own_mounts, verdict

own_mounts()
team = Team("rover", "lander", "mule")
rover, scratch = team.nodes[0], folder()


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script, rover.dir], cwd=scratch, check=True, stdout=subprocess.DEVNULL)


shell(f'truncate -s 400M disk; mkfs.{"ext4" if CONTROL else "btrfs"} -q disk; cp -a "$0" new')
shell('mount -o loop disk "$0"; cp -a new/. "$0"')
team.start()
assert rover.call("claim", "site-1", "--timeout", "30s").returncode == 0
rover.stop()
before = rover.dir.stat().st_dev
shell(
    'umount "$0"; mkdir other; for _ in $(seq 20); do mount -t tmpfs other other; done; mount -o loop disk "$0"'
)
rover.start()
answer = rover.call("claim", "site-2", "--timeout", "15s")
after = rover.dir.stat().st_dev
rover.stop()
shell('umount "$0"; for _ in $(seq 20); do umount other; done')
verdict(answer.returncode == 0, f"device {before}, then {after}: {answer.stdout.decode()}")
