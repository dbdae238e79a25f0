"""Once names have filled a disk, a new one gets `DiskFull`, "and other calls go on. Endings and renewals take no more room" (limits.md).

Three voters run 0.7.0 ($RILLE_07), which admits as many names as 0.8.0, and have disks of 12 MiB. n0, whose card has a serial number, claims tasks with long names until it gets `DiskFull`.
The team is upgraded, and n0's computer then reboots once. Expected: no commit fails, and `my_tasks` answers.
--teammates: only the other two have small disks.
--control: only its process restarts.
"""

import asyncio
import os
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, give_up, say, start, team
from shim import Channel

NEW, lab.RILLE = lab.RILLE, lab.program("RILLE_07")
channel = Channel(20_000_000)
channel.groups(range(3))
node, *_ = nodes = team(3, radio=channel, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o "size=$1" disk "$0"; cp -a "$0.new"/. "$0"'
for each in nodes:
    size = "200m" if each is node and "--teammates" in sys.argv else "12m"
    subprocess.run(["sh", "-ec", script, each.dir, size], check=True)
    lab.mounts.append(each.dir)
CARD = {"block/mmcblk0/removable": "0", "block/mmcblk0/device/cid": "035344534333324780b95c4e2101389d"}
machine = lab.on_machine({}, CARD)
node.start(*machine)
start(nodes[1:])


async def for_each(items, call) -> set:
    async def work(items) -> None:
        for item in items:
            await call(item, timeout=30)

    items = iter(items)
    ends = await asyncio.gather(*(work(items) for _ in range(100)), return_exceptions=True)
    return {type(end).__name__ for end in ends if end}


async def answers(rover: rille.AsyncClient, seconds: float) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            await rover.my_tasks(timeout=10)
            return True
        except (rille.NodeDown, TimeoutError) as error:
            say(str(error).split("rille.sock: ")[-1][:120])
    return False


async def main() -> None:
    rover = rille.AsyncClient(node.dir, patience=8)
    ends = await for_each((f"d/{number}".ljust(242, "x") for number in range(20_000)), rover.claim)
    if ends != {"DiskFull"}:
        give_up(f"the claims ended with {ends}")
    held = await rover.claims()
    for each in nodes:
        each.stop()
    lab.RILLE = NEW
    node.start(*machine)
    start(nodes[1:])
    node.stop()
    node.start(*machine if CONTROL else lab.on_machine({}, CARD))
    holds = await answers(rover, 50)
    free = [os.statvfs(each.dir).f_bavail * 4 for each in nodes]
    failed = [each.name for each in nodes if "a commit failed" in each.log()]
    lab.verdict(
        holds and not failed,
        f"{len(held)} tasks; answers: {holds}; commits have failed on {failed}; free KiB: {free}",
    )


asyncio.run(main())
