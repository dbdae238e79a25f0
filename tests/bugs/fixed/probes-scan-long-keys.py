#!/usr/bin/env python3
"""Waits on a busy key freeze the *neighbour*, if the type has many keys with a long common start. Warnings are late.

n0 has 150,000 tiles named like "kestrel/lava-tube-north/survey/map/L2/123/456", all replicated. It then rewrites twelve tiles ten times a
second, and waits for each version to be replicated. n0 also writes a warning ten times a second, and n1 subscribes. No fault at all.

Expected: n1 takes under 3 s of CPU in those 20 s, which unlike lateness does not depend on the host's load.
`--control` has the same keys with the numbers in front.
"""

import asyncio
import os
import sys
import time

import rille

from lab import leave
from store_lab import Team

KEYS = 150_000
PLACE = "kestrel/lava-tube-north/survey/map/L2"
name = lambda i: (
    f"{i // 1000:03}/{i % 1000:03}/{PLACE}"
    if "--control" in sys.argv
    else f"{PLACE}/{i // 1000:03}/{i % 1000:03}"
)
team = Team(
    2,
    {
        "map": dict(policy="latest", urgency="key"),
        "warning": dict(policy="all", urgency="time-sensitive", expiry="10s"),
    },
    rate=10_000_000,
)


def cpu():
    return sum(map(int, open(f"/proc/{team.process['n1'].pid}/stat").read().split()[13:15])) / 100


async def main():
    n0, n1 = (rille.AsyncClient(team.dir(n), patience=30) for n in team.names)
    for first in range(0, KEYS, 5000):
        last = (await n0.write_batch([("map", name(i), b"tile") for i in range(first, first + 5000)]))[-1]
    assert await n0.wait_received(last, "n1", timeout=200)
    await asyncio.sleep(3)
    warnings, sent, delays, waits = await n1.subscribe("warning"), {}, {}, []

    async def listen():
        async for event in warnings:
            if isinstance(event, rille.Record):
                delays[event.key] = time.monotonic() - sent[event.key]

    async def rewrite():
        while True:
            for receipt in await n0.write_batch(
                [("map", name(KEYS - 1 - i), os.urandom(50)) for i in range(12)]
            ):
                waits.append(asyncio.ensure_future(n0.wait_replicated(receipt)))
            await asyncio.sleep(0.1)

    began, tasks = cpu(), [asyncio.ensure_future(listen()), asyncio.ensure_future(rewrite())]
    for i in range(200):
        sent[str(i)] = time.monotonic()
        tasks.append(asyncio.ensure_future(n0.write("warning", str(i), b"stop")))
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    late = sum(delays.get(key, 99) > 0.5 for key in sent)
    leave(
        int(cpu() - began > 3),
        f"{late} of {len(sent)} warnings are late or missing, worst {max(delays.values()):.2f} s; n1 took {cpu() - began:.1f} s of CPU; "
        f"{sum(w.done() for w in waits)} of {len(waits)} waits ended; host load {os.getloadavg()[0]:.0f}",
    )


try:
    team.start(*team.names, wait=False)
    asyncio.run(main())
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
