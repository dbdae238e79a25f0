"""A node stays up while it completes the tasks that it has accepted. No disk fails, and nothing else is on its disk.

n0 has a disk of 12 MiB, and no budget. It is granted 5,000 tasks with names of 242 bytes, and none is refused.
Out of range it completes them, which is answered `Saved`, and it comes back.
Expected: `my_tasks` answers afterwards, at the latest after a restart of the node.
--in-range: it stays in range, and waits for each answer, 100 at a time.
--control: its disk has 64 MiB.
"""

import asyncio
import sys

import rille

import lab
from claims_lab import CONTROL, give_up, say, start
from names_lab import answers, fast_team, give_disks

AWAY = "--in-range" not in sys.argv
channel, nodes = fast_team(3)
node = nodes[0]
give_disks("64m" if CONTROL else "12m", node)
start(nodes)


async def for_each(call) -> None:
    tasks = (f"day-1/{number}".ljust(242, "x") for number in range(5000))

    async def work() -> None:
        for task in tasks:
            if not await call(task):
                give_up(f"{task} was refused")

    await asyncio.gather(*(work() for _ in range(100)))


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
