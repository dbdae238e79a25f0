"""A node stays up while it completes the tasks that it has accepted: "Endings and renewals take no more room" (limits.md).

n0 has a disk of 12 MiB. It claims tasks with names of 242 bytes until it gets `DiskFull`. Out of range it completes them, and comes back.
Expected: no commit fails, and `my_tasks` answers.
--short: the names have 8 bytes.
--control: it gets as many on a disk of 64 MiB.
"""

import asyncio
import sys

import rille

from claims_lab import CONTROL, give_up, say, start
from names_lab import answers, demand_answers, fast_team, for_each, give_disks, names

channel, nodes = fast_team(3)
node = nodes[0]
give_disks("64m" if CONTROL else "12m", node)
start(nodes)


async def main() -> None:
    rover, length = rille.AsyncClient(node.dir, patience=8), 8 if "--short" in sys.argv else 242
    ends = await for_each(names(46_000 if length == 8 else 7_700, length), rover.claim)
    if ends - {"DiskFull"}:
        give_up(f"the claims ended with {ends}")
    held = [task.name for task in await rover.held()]
    channel.groups([1, 2])
    say(await for_each(held, lambda task, timeout: rover.complete(task, wait=False, timeout=timeout)))
    channel.groups(range(3))
    holds = await answers(rover, 90 if CONTROL else 40)
    demand_answers(nodes, len(held), holds)


asyncio.run(main())
