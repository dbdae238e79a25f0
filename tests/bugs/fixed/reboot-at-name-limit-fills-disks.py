"""Once names have filled a disk, a new one gets `DiskFull`, "and other calls go on. Endings and renewals take no more room" (limits.md).

Three voters have disks of 12 MiB. n0, whose card has a serial number, claims tasks with long names until it gets `DiskFull`.
Its computer then reboots once. Expected: no commit fails, and `my_tasks` answers.
--teammates: only the other two have small disks.
--control: only its process restarts.
"""

import asyncio
import sys

import rille

from claims_lab import CONTROL, give_up, start
from names_lab import answers, boot_with_card, demand_answers, fast_team, for_each, give_disks, names

_, nodes = fast_team(3)
node = nodes[0]
give_disks("200m" if "--teammates" in sys.argv else "12m", node)
give_disks("12m", *nodes[1:])
machine = boot_with_card()
node.start(*machine)
start(nodes[1:])


async def main() -> None:
    rover = rille.AsyncClient(node.dir, patience=8)
    ends = await for_each(names(20_000), rover.claim)
    if ends != {"DiskFull"}:
        give_up(f"the claims ended with {ends}")
    held = await rover.held()
    node.stop()
    node.start(*machine if CONTROL else boot_with_card())
    holds = await answers(rover, 50)
    demand_answers(nodes, len(held), holds)


asyncio.run(main())
