"""A task is never granted twice, if a running clone has other hardware (P7).

Two PCs boot from USB sticks. Their wired and Wi-Fi cards differ, but their cellular modems have one address. The second stick is an image of
the first, taken before the claim. The first robot is granted a task and is out of range, and the second claims it.
--held: the image is taken after the claim.
--swapped: there is one robot, with a real board and SD card, and its only Wi-Fi card is swapped. That looks like the next case
with an image from after the claim, so it gets its task back only after `rille resume --claims`, and under a higher number.
--counterfeit: the two robots have one serial number on their boards and one on their SD cards, and only their network cards differ.
--control: the robots have no modem.
"""
# Variants: --held, --swapped, --counterfeit

import subprocess
import sys

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, folder, need, verdict

SWAPPED, COUNTERFEIT = "--swapped" in sys.argv, "--counterfeit" in sys.argv
PC = {"class/dmi/id/board_name": "board", "block/sda/removable": "1", "block/sda/device/wwid": "stick"}
BOARD = {
    "firmware/devicetree/base/serial-number": "10000000e5f3a27c",
    "block/mmcblk0/removable": "0",
    "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d",
}
team = Team("lander", "base", "rover")
*voters, rover = team.nodes


def boot(number: int) -> None:
    cards = {"wlan0": f"00:00:5e:00:53:1{number}"}
    if not (SWAPPED or COUNTERFEIT):
        cards |= {"eth0": f"00:00:5e:00:53:2{number}"} | ({} if CONTROL else {"wwan0": "00:00:5e:00:53:ff"})
    rover.start(*lab.on_machine(cards, BOARD if SWAPPED or COUNTERFEIT else PC))


def claim(task: str) -> dict:
    return rover.json("claim", task, "--timeout", "20s")


for voter in voters:
    voter.start()
boot(1)
need(lambda: claim("site-7" if SWAPPED or "--held" in sys.argv else "site-1").get("fence"), 0, "no grant")
rover.stop()
subprocess.run(["cp", "-a", rover.dir, image := folder() / "rover"], check=True)
boot(1)
original = need(lambda: claim("site-7").get("fence"), 0, "the original has no grant")
rover.kill()
if not SWAPPED:
    rover.dir.rename(folder() / "original")
    image.rename(rover.dir)
boot(2)
second = claim("site-7")
if SWAPPED and not second.get("fence"):
    rover.call("resume", "--claims")
    third = claim("site-7")
    verdict(third.get("fence") == original + 1, f"after the operator's word it is answered {third}")
verdict(not second.get("fence"), f"the second boot is answered {second}")
