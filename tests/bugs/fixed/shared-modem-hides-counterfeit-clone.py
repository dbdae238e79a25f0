"""A copy that differs only in its network cards never has its original's fencing number (P7, claims/protocol.md).

Two robots have one counterfeit serial number on their boards and one on their SD cards. Their Wi-Fi cards differ, but their modems have
one address. The first is granted a task and is out of range. The second boots from an image of its card, and claims the task.
--control: the robots have no modem.
"""

import subprocess

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, folder, need, verdict

BOARD = {
    "firmware/devicetree/base/serial-number": "10000000e5f3a27c",
    "block/mmcblk0/removable": "0",
    "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d",
}
team = Team("lander", "base", "rover")
*voters, rover = team.nodes


def claim_on(robot: int) -> dict:
    cards = {"wlan0": f"00:00:5e:00:53:1{robot}"} | ({} if CONTROL else {"wwan0": "00:00:5e:00:53:ff"})
    rover.start(*lab.on_machine(cards, BOARD))
    return rover.json("claim", "site-7", "--timeout", "20s")


for voter in voters:
    voter.start()
need(lambda: claim_on(1).get("fence") == 1, 0, "the original has no grant")
rover.stop()
subprocess.run(["cp", "-a", rover.dir, image := folder() / "rover"], check=True)
rover.dir.rename(folder() / "original")
image.rename(rover.dir)
second = claim_on(2)
verdict(second.get("fence") != 1, f"the second robot is answered {second}")
