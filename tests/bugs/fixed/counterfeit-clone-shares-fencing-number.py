"""Two robots never hold a task under one fencing number, even if they show the same serial numbers (P7).

Their SD cards have one counterfeit CID, and nothing else differs. The first is granted a task and is out of range. The second boots from an
image of its card, and claims the task.
--early: the image is taken before the claim.
--new-card: their boards have one serial number too, and their network cards differ. That looks like a swapped card, so the claim must wait
until the operator has said that it was one.
--control: only the first robot's process restarts, and the task keeps its number.
"""
# Variants: --early, --new-card

import subprocess
import sys

import lab

lab.own_mounts()
from files_lab import CONTROL, Team, folder, need, verdict

NEW_CARD = "--new-card" in sys.argv
HARDWARE = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
if NEW_CARD:
    HARDWARE["firmware/devicetree/base/serial-number"] = "10000000e5f3a27c"
first, second = (
    lab.on_machine({"wlan0": f"00:00:5e:00:53:1{robot}"} if NEW_CARD else {}, HARDWARE) for robot in (1, 2)
)
team = Team("lander", "base", "rover")
*voters, rover = team.nodes


def fence(task: str) -> int:
    return rover.json("claim", task, "--timeout", "20s").get("fence") or 0


def warns() -> bool:
    return any("other hardware" in problem for problem in rover.json("status")["problems"])


for voter in voters:
    voter.start()
rover.start(*first)
need(lambda: fence("site-1" if "--early" in sys.argv else "site-7") == 1, 0, "no first grant")
rover.stop()
subprocess.run(["cp", "-a", rover.dir, image := folder() / "rover"], check=True)
rover.start(*first)
need(lambda: fence("site-7") == 1 and not warns(), 0, "the original has no grant")
rover.stop()
if not CONTROL:
    rover.dir.rename(folder() / "original")
    image.rename(rover.dir)
rover.start(*first if CONTROL else second)
number, warnings = fence("site-7"), [warns()]
if NEW_CARD:
    if number and not CONTROL:
        verdict(False, f"the clone is granted the task, under number {number}")
    rover.call("resume", "--claims")
    number = fence("site-7")
    warnings.append(warns())
is_right = number == 1 if CONTROL else number > 1
verdict(
    is_right and warnings == [NEW_CARD and not CONTROL, False][: len(warnings)],
    f"number {number}; warnings {warnings}",
)
