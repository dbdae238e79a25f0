"""A node stays up while it completes the tasks that it has accepted. No disk fails, and nothing else is on its disk.

n0 has a disk of 12 MiB, and no budget. It is granted 5,000 tasks with names of 242 bytes, and none is refused.
Out of range it completes them, which is answered `Saved`, and it comes back.
Expected: `my_tasks` answers afterwards, at the latest after a restart of the node.
--in-range: it stays in range, and waits for each answer, 100 at a time.
--control: its disk has 64 MiB.
"""

import asyncio
import subprocess
import sys
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, give_up, say, start, team
from shim import Channel

AWAY = "--in-range" not in sys.argv
channel = Channel(20_000_000)
channel.groups(range(3))
node, *_ = nodes = team(3, radio=channel, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o "size=$1" disk "$0"; cp -a "$0.new"/. "$0"'
subprocess.run(["sh", "-ec", script, node.dir, "64m" if CONTROL else "12m"], check=True)
lab.mounts.append(node.dir)
start(nodes)


async def for_each(call) -> None:
    tasks = (f"day-1/{number}".ljust(242, "x") for number in range(5000))

    async def work() -> None:
        for task in tasks:
            if not await call(task):
                give_up(f"{task} was refused")

    await asyncio.gather(*(work() for _ in range(100)))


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
    await for_each(rover.claim)
    channel.groups([1, 2] if AWAY else range(3))
    try:
        await for_each(lambda task: rover.complete(task, wait=not AWAY))
    except (rille.OutcomeUnknown, rille.NodeDown) as error:
        say(error)
    channel.groups(range(3))
    if not (holds := await answers(rover, 30)):
        node.kill()
        holds = node.start().is_running() and await answers(rover, 15)
    pose = node.call("put", "pose", "n0", "1").stderr.decode().strip()[-100:]
    sizes = {file.name: file.stat().st_size // 1024 for file in (node.dir / "log").glob("[cr]*")}
    lab.verdict(holds, f"KiB: {sizes}. A pose: {pose or 'saved'}")


asyncio.run(main())
