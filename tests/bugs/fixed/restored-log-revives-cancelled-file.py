"""A deletion does not return from a backup, a name stands for the newest file, and `lost` is not for a file that was delivered.

The lander sends a good plan and a bad one while the rover is away, and its log is backed up. It cancels the bad plan. The rover comes,
and gets the good one whole. The lander's log is then put back as recovery.md says, with all teammates in range.
The cancelled file comes back as `lost` on every node, so the rover is refused the good plan that it has. The delivered one is `lost` too.
--recipient: the rover's log is put back instead, after it has taken the plan. Both nodes then say that the rover lost it.
--control: the node is only restarted.
"""

# Variants: --recipient

import os
import shutil
import subprocess
import sys
import time

from files_lab import CONTROL, RILLE, Team, folder, made, need, verdict

team = Team("lander", "rover", "mule", to=["rover"])
lander, rover, mule = team.start()
backup = folder() / "log"


def states(node):
    return [(file["size"], file["state"]) for file in node.transfers()]


def back_up(node):
    node.stop()
    shutil.copytree(node.dir / "log", backup)
    node.start()


def put_back(node):
    node.stop()
    if not CONTROL:
        node.wipe()
        shutil.copytree(backup, node.dir / "log")
        subprocess.run([RILLE, "restored", node.dir], check=True, capture_output=True)
    node.start()
    time.sleep(15)


if "--recipient" in sys.argv:
    assert lander.call("send", "file", made("plan", os.urandom(1_000_000))).returncode == 0
    need(lambda: any(file["bytes"] for file in rover.transfers()), 20, "nothing arrived")
    back_up(rover)
    assert rover.call("receive", "file", "plan", "--into", folder(), "--timeout", "60s").returncode == 0
    time.sleep(3)
    before = states(rover)
    put_back(rover)
    verdict(
        states(rover) == before,
        f"the rover listed {before}, and now {states(rover)}; the lander: {lander.transfers()[0]['recipients']}",
    )

team.groups([lander, mule])
for content in (b"good", b"wrong"):
    assert lander.call("send", "file", made("plan", content)).returncode == 0
time.sleep(2)
back_up(lander)
assert (
    lander.call("transfers", "--cancel", "file", "plan", "--id", lander.transfers()[-1]["id"]).returncode == 0
)
time.sleep(4)
team.groups(team.nodes)
need(
    lambda: (states(lander), states(rover)) == ([(4, "delivered")], [(4, "whole")]),
    30,
    "the rover has not just the good plan",
)
time.sleep(3)
put_back(lander)
listed = states(lander), states(rover)
done = rover.call("receive", "file", "plan", "--into", folder(), "--timeout", "5s")
verdict(
    done.returncode == 0 and listed[0] == [(4, "delivered")],
    f"the lander lists {listed[0]}, the rover {listed[1]}; receive exits with {done.returncode}: {done.stderr.decode().strip()}",
)
