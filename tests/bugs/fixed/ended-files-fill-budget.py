"""Forgotten files leave nothing behind, and none comes back.

The lander offers a map, and sends a scan of which the scout gets a part. It is backed up. While the scout is off, it cancels the scan,
and 1,300 pictures. Few deletions may be left, the map must still be offered, and the scout must drop its part.
The lander's folder of files is then put back, and must not send the scan again. Last it loses its disk, and sends a plan while alone, whose id
lies under a deleted prefix. That must arrive. --control: 1,010 pictures.
"""

import os
import shutil
import signal
import time

import rille

from files_lab import CONTROL, Team, folder, made, need, verdict

team = Team("lander", "rover", "scout", rate_bps=4_000_000)
lander, rover, scout = team.start()
client, picture = rille.Client(lander.dir), made("picture", b"x")


def listed(node):
    return sorted(file["name"] for file in node.transfers() if not file["name"].startswith("picture"))


def cancel_pictures(numbers):
    for number in numbers:
        client.send_file("file", picture, name=f"picture-{number}")
        client.remove_file("file", f"picture-{number}")


cancel_pictures(range(20))
lander.json("send", "--offer", "file", made("map", b"map"))
cancel_pictures(range(20, 40))
client.send_file("file", made("scan", os.urandom(20_000_000)))
need(lambda: any(file["bytes"] for file in scout.transfers()), 30, "nothing arrived")
scout.stop()
# Frozen, since it renames files while they are copied.
lander.process.send_signal(signal.SIGSTOP)
os.waitpid(lander.process.pid, os.WUNTRACED)
shutil.copytree(lander.dir / "files", backup := folder() / "files")
lander.process.send_signal(signal.SIGCONT)
client.remove_file("file", "scan")
cancel_pictures(range(40, 1010 if CONTROL else 1300))
time.sleep(3)
deletions = rover.call("sub", "rille.files", "--no-follow").stdout.count(b"deleted:")

scout.start()
lander.stop()
shutil.copytree(backup, lander.dir / "files", dirs_exist_ok=True)
lander.start()
time.sleep(10)
names = [listed(node) for node in team.nodes]

lander.stop()
lander.wipe()
team.groups([rover, scout])
lander.start().json("send", "file", made("plan", b"plan"))
team.groups(team.nodes)
done = rover.call("receive", "file", "plan", "--into", folder(), "--timeout", "40s")
verdict(
    deletions < 100 and (CONTROL or names == [["map"]] * 3) and done.returncode == 0,
    f"{deletions} deletions are left; the nodes list {names}; the plan's receive exits with {done.returncode}",
)
