"""A node on a disk of 6 MiB, with no budget, answers a burst of claims or refuses them with `DiskFull`.

The log's reserve and the room of its tail take nearly all of that, so no segment is sealed, and claim messages are never freed.
--control: the node has a `disk_budget`, which makes both smaller.
"""

import asyncio

import rille

import lab
from claims_lab import CONTROL, start
from names_lab import fast_team, give_disks

_, nodes = fast_team(3, top='disk_budget = "4MiB"' * CONTROL)
node = nodes[0]
give_disks("6m", node)
start(nodes)


async def main() -> None:
    rover, numbers = rille.AsyncClient(node.dir, patience=8), iter(range(4000))

    async def work() -> None:
        for number in numbers:
            await rover.claim(task := str(number % 500).ljust(242, "x"), timeout=20)
            await rover.release(task, timeout=20)

    ends = await asyncio.gather(*(work() for _ in range(100)), return_exceptions=True)
    errors = {type(end).__name__ for end in ends if end}
    lab.verdict(
        errors <= {"DiskFull"} and "a commit failed" not in node.log(), f"the calls ended with {errors}"
    )


asyncio.run(main())
