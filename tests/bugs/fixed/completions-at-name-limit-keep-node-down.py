"""A node stays up while it completes the tasks that it has accepted: "Endings and renewals take no more room" (limits.md).

n0 has a disk of 12 MiB. It claims tasks with names of 242 bytes until it gets `DiskFull`. Out of range it completes them, and comes back.
Expected: no commit fails, and `my_tasks` answers.
--short: the names have 8 bytes.
--control: it gets as many on a disk of 64 MiB.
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

channel = Channel(20_000_000)
channel.groups(range(3))
node, *_ = nodes = team(3, radio=channel, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o "size=$1" disk "$0"; cp -a "$0.new"/. "$0"'
subprocess.run(["sh", "-ec", script, node.dir, "64m" if CONTROL else "12m"], check=True)
lab.mounts.append(node.dir)
start(nodes)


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
    rover, length = rille.AsyncClient(node.dir, patience=8), 8 if "--short" in sys.argv else 242
    ends = await for_each(
        (f"d/{number}".ljust(length, "x") for number in range(46_000 if length == 8 else 7_700)), rover.claim
    )
    if ends - {"DiskFull"}:
        give_up(f"the claims ended with {ends}")
    held = [task.name for task in await rover.held()]
    channel.groups([1, 2])
    say(await for_each(held, lambda task, timeout: rover.complete(task, wait=False, timeout=timeout)))
    channel.groups(range(3))
    holds = await answers(rover, 90 if CONTROL else 40)
    free = [os.statvfs(each.dir).f_bavail * 4 for each in nodes]
    failed = [each.name for each in nodes if "a commit failed" in each.log()]
    lab.verdict(
        holds and not failed,
        f"{len(held)} tasks; answers: {holds}; commits have failed on {failed}; free KiB: {free}",
    )


asyncio.run(main())
