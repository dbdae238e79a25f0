"""A reboot's renewals fit on a disk that has less room than the `disk_budget`: "Endings and renewals take no more room" (limits.md).

Five voters have a budget of 1 GiB, but only 12 MiB of disk. n0, whose card has a serial number, claims 4,000 long names, and none is refused.
n4 is switched off, and n0's computer reboots three times. Expected: no commit fails, and `my_tasks` answers.
--no-budget: the same without the budget.
--control: only its process restarts.
"""

import asyncio
import sys

import rille

import lab
from claims_lab import CONTROL, give_up, say, start
from names_lab import boot_with_card, fast_team, give_disks, with_failed_commits

_, nodes = fast_team(5, top='disk_budget = "1GiB"' * ("--no-budget" not in sys.argv))
node, *others = nodes
give_disks("12m", *nodes)
machine = boot_with_card()
node.start(*machine)
start(others)


async def main() -> None:
    rover, numbers = rille.AsyncClient(node.dir, patience=8), iter(range(4000))

    async def work() -> None:
        for number in numbers:
            await rover.claim(f"d/{number}".ljust(242, "x"), timeout=30)

    await asyncio.gather(*(work() for _ in range(100)))
    if with_failed_commits(nodes):
        give_up("a commit has failed already")
    others[-1].stop()
    error = None
    for boots in range(1, 4):
        node.stop()
        node.start(*machine if CONTROL else boot_with_card())
        try:
            say(boots, len(await rover.my_tasks(timeout=60)), "tasks")
        except (rille.NodeDown, TimeoutError) as it:
            error = str(it).split("rille.sock: ")[-1]
        if error or with_failed_commits(nodes):
            break
    lab.verdict(
        not error and not with_failed_commits(nodes),
        f"after {boots} starts: {error}; commits have failed on {with_failed_commits(nodes)}",
    )


asyncio.run(main())
