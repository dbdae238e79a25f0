"""Task names on disks that are full for a dead teammate stop all claims, and the retirement that would free the room.

Of four voters without a budget, n0 has a large disk and the others 16 MiB. n3 dies. n0 writes findings until they are full, and then claims tasks
with long names until one fails. The operator then retires n3, as status advises.
Expected: a new name gets `DiskFull`, "and other calls go on" (limits.md). So the retirement works.
--control: nobody writes findings.
"""

import asyncio
import contextlib
import os
import subprocess
import time

import lab

lab.own_mounts()

import rille

from claims_lab import CONTROL, say, start, team

nodes = team(4, rate_bps=20_000_000)
script = 'mv "$0" "$0.new"; mkdir "$0"; mount -t tmpfs -o size=16m disk "$0"; cp -a "$0.new"/. "$0"'
for node in nodes[1:]:
    subprocess.run(["sh", "-ec", script, node.dir], check=True)
    lab.mounts.append(node.dir)
start(nodes)
nodes.pop().kill()


async def main() -> None:
    rover = rille.AsyncClient(nodes[0].dir, patience=5)
    with contextlib.suppress(rille.DiskFull):
        for _ in range(0 if CONTROL else 500):
            await rover.write("finding", "k", os.urandom(30_000))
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
    failed = [node.name for node in nodes if "a commit failed" in node.log()]
    lab.verdict(not failed, f"n3 is retired; commits have failed on {failed}")


asyncio.run(main())
