"""A node whose disk is full of records that it owes stays up across reboots, and keeps answering about its tasks (limits.md, storage.md).

Three voters have disks of 12 MiB. n0, whose card has a serial number, holds 1,000 tasks with names of 20 bytes. It writes findings for an
absent member until it gets `DiskFull`. Its computer then reboots 25 times, each as soon as it has answered.
Expected: no commit fails, and `my_tasks` answers.
--control: only its process restarts.
"""

import asyncio
import contextlib
import os

import rille

import lab
from claims_lab import CONTROL, give_up, say, start
from names_lab import answers, boot_with_card, demand_answers, fast_team, for_each, give_disks, names

_, nodes = fast_team(3)
node = nodes[0]
give_disks("12m", *nodes)
machine = boot_with_card()
node.start(*machine)
start(nodes[1:])


async def main() -> None:
    rover = rille.AsyncClient(node.dir, patience=8)
    if ends := await for_each(names(1000, 20), rover.claim):
        give_up(f"the claims ended with {ends}")
    held = await rover.held()
    node.ask("team", "change", "--add", "absent", "--role", "member", "--into", lab.FOLDER)
    await asyncio.sleep(2)
    with contextlib.suppress(rille.DiskFull):
        while await rover.write("finding", "k", os.urandom(20_000)):
            await asyncio.sleep(0.005)
    for boots in range(1, 26):
        node.stop()
        node.start(*machine if CONTROL else boot_with_card())
        if not (holds := await answers(rover, 25)):
            break
    say(f"{boots} starts")
    demand_answers(nodes, len(held), holds)


asyncio.run(main())
