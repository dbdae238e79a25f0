#!/usr/bin/env python3
"""A Python want takes the square of the number of deleted prefixes that it gives. No fault is needed.

A node has 12,000 deleted prefixes, and one value behind them. A program wants all of that.
Expected: it has the value within 5 s, as `--control` does with a subscription.
"""

import asyncio
import time

import rille

import lab
from sizes_lab import kind, team

n0 = team(2, [kind("tile", "latest", "key")])[0].start()


async def delete() -> None:
    async with rille.AsyncClient(n0.dir) as client:
        for first in range(0, 12_000, 100):
            await asyncio.gather(
                *(client.delete_prefix("tile", f"sector/{i:05}/") for i in range(first, first + 100))
            )
        await client.write("tile", "sector/new", b"")


asyncio.run(delete())
client, began, before, count = rille.Client(n0.dir), time.monotonic(), time.process_time(), 0
for event in client.subscribe("tile") if lab.CONTROL else client.want("tile", prefix="sector/"):
    count += 1
    if isinstance(event, rille.Record):
        break
took, work = time.monotonic() - began, time.process_time() - before
lab.verdict(
    work < 5,
    f"the value came as event {count} after {took:.1f} s, in which the program worked for {work:.1f} s",
)
