"""Task names on disks that are full for a dead teammate stop all claims, and the retirement that would free the room.

Four voters have disks of 16 MiB to themselves, and no budget. n3 dies. n0 writes findings until they are refused, and then claims tasks
with long names until one fails. The operator then retires n3, as status advises.
Expected: a new name gets `DiskFull`, "and other calls go on" (limits.md). So the retirement works.
--control: nobody writes findings.
"""

import asyncio
import contextlib
import os
import time

import rille

import lab
from claims_lab import CONTROL, say, start, team
from names_lab import give_disks, with_failed_commits

nodes = team(4, rate_bps=20_000_000)
give_disks("16m", *nodes)
start(nodes)
nodes.pop().kill()


async def main() -> None:
    rover = rille.AsyncClient(nodes[0].dir, patience=5)
    with contextlib.suppress(rille.DiskFull):
        while not CONTROL and await rover.write("finding", "k", os.urandom(30_000)):
            await asyncio.sleep(0.012)
    await asyncio.sleep(2)
    numbers, errors, end = iter(range(10**6)), set(), time.monotonic() + 65

    async def work() -> None:
        try:
            while time.monotonic() < end:
                await rover.claim(f"d/{next(numbers)}".ljust(242, "x"), timeout=15)
        except (rille.Error, TimeoutError) as error:
            errors.add(type(error).__name__)

    await asyncio.gather(*(work() for _ in range(30)))
    say(next(numbers), "claims ended in", errors, "; room:", [it.status().get("disk_room") for it in nodes])
    try:
        await rover.retire("n3", force=True, timeout=25)
    except (rille.Error, TimeoutError) as error:
        lab.verdict(False, f"the retirement failed: {error}"[:300])
    failed = with_failed_commits(nodes)
    lab.verdict(not failed, f"n3 is retired; commits have failed on {failed}")


asyncio.run(main())
