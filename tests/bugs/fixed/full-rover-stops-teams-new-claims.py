"""One rover that was full of its own findings when it left stops the whole team's claims of new names, for as long as it is away.

Three voters have no budget. n2's disk has 32 MiB, and the others' are large. The team has 12,000 long names, three quarters of what that disk takes.
Out of range, n2 writes findings until they are refused. It passes by for three seconds, and is switched off.
Expected: n0 is granted a new task. Teammates refuse only if "names alone fill the disk or the budget of any node" (limits.md).
--control: n2 writes no findings.
"""

import asyncio
import contextlib
import os

import rille

import lab
from claims_lab import CONTROL, start, team
from names_lab import give_disks
from shim import Radio

radio = Radio()
lander, _, rover = nodes = team(3, radio=radio, rate_bps=4_000_000)
give_disks("32m", rover)
start(nodes)


async def main() -> None:
    at_lander, at_rover = rille.AsyncClient(lander.dir), rille.AsyncClient(rover.dir)
    numbers = iter(range(12_000))

    async def work() -> None:
        for number in numbers:
            await at_lander.claim(f"d/{number}".ljust(242, "x"), timeout=60)

    await asyncio.gather(*(work() for _ in range(100)))
    radio.split(nodes[:2])
    with contextlib.suppress(rille.DiskFull):
        while not CONTROL and await at_rover.write("finding", "k", os.urandom(30_000)):
            await asyncio.sleep(0.005)
    await asyncio.sleep(2)
    radio.heal()
    await asyncio.sleep(3)
    rover.stop()
    await asyncio.sleep(5)
    try:
        lab.verdict(True, f"a new name is answered {await at_lander.claim('site-7', timeout=20)}")
    except rille.DiskFull as error:
        lab.verdict(False, f"a new name is refused: {error}")


asyncio.run(main())
