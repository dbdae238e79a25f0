"""A node refuses writes only when what it must keep fills it (promises.md, storage.md). Model-written. No fault is needed.

n0 has 64 MiB, and 1,500 idle cursors on 40 quiet types. It writes 1 MB a second of another type, which n1 receives and whose reader acknowledges
all. Expected: no write is refused. --control: it has 30 idle cursors.
"""

import asyncio
import os
import time

import rille

import lab
from sizes_lab import kind, level, team

names = [f"t{number}" for number in range(40)]
types = [kind(name, "all", "key") for name in ["scan", *names]]
n0, n1 = nodes = team(2, types, top='disk_budget = "64 MiB"', radio="rate_bps = 20_000_000")
for node in nodes:
    rille.Client(node.start().dir).write_batch([(name, "", b"x") for name in names])
time.sleep(3)
level(n0, n1)
list(replay := rille.Client(n0.dir).subscribe(names, follow=False))


async def make_cursors() -> None:
    async with rille.AsyncClient(n0.dir) as client:
        for first in range(0, 30 if lab.CONTROL else 1500, 30):
            await asyncio.gather(
                *(client.acknowledge(f"c{it}", replay.token()) for it in range(first, first + 30))
            )


asyncio.run(make_cursors())
client, saved, refused, end = rille.Client(n0.dir), 0, 0, time.monotonic() + 50
reader = client.subscribe("scan", cursor="reader")
while time.monotonic() < end:
    try:
        client.write("scan", "", os.urandom(50_000))
        reader.next(20)
        client.acknowledge("reader", reader.token())
        saved += 1
    except rille.DiskFull:
        refused += 1
    time.sleep(0.04)
lab.verdict(not refused, f"{saved} writes were saved, and {refused} refused")
