"""A node whose disk is full of records that it owes stays up across reboots, and keeps answering about its tasks (limits.md, storage.md).

Three voters have disks of 12 MiB. n0, whose card has a serial number, holds 1,000 tasks with names of 20 bytes. It writes findings for an
absent member until it gets `DiskFull`. Its computer then reboots 25 times, each as soon as it has answered.
Expected: no commit fails, and `my_tasks` answers.
--control: only its process restarts.
"""

import asyncio
import contextlib
import os
import subprocess
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, give_up, say, start, team
from shim import Channel

channel = Channel(20_000_000)
channel.groups(range(3))
node, *_ = nodes = team(3, radio=channel, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o "size=$1" disk "$0"; cp -a "$0.new"/. "$0"'
for each in nodes:
    subprocess.run(["sh", "-ec", script, each.dir, "12m"], check=True)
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
    if ends := await for_each((f"d/{number}".ljust(20, "x") for number in range(1000)), rover.claim):
        give_up(f"the claims ended with {ends}")
    held = await rover.held()
    node.ask("team", "change", "--add", "absent", "--role", "member", "--into", lab.FOLDER)
    await asyncio.sleep(2)
    with contextlib.suppress(rille.DiskFull):
        while await rover.write("finding", "k", os.urandom(20_000)):
            await asyncio.sleep(0.005)
    for boots in range(1, 26):
        node.stop()
        node.start(*machine if CONTROL else lab.on_machine({}, CARD))
        if not (holds := await answers(rover, 25)):
            break
    say(f"{boots} starts")
    free = [os.statvfs(each.dir).f_bavail * 4 for each in nodes]
    failed = [each.name for each in nodes if "a commit failed" in each.log()]
    lab.verdict(
        holds and not failed,
        f"{len(held)} tasks; answers: {holds}; commits have failed on {failed}; free KiB: {free}",
    )


asyncio.run(main())
