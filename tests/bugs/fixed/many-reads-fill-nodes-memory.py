"""Model-written. A node's memory does not grow with what a slow client has yet to read, and large replies share 34 MiB (limits.md, other-clients.md).

An asyncio program reads a map with `gather`: 4,000 calls of `get`, for tiles of 200 kB. It is busy for two seconds meanwhile. The node makes
every reply at once and keeps it, since those of up to 256 KiB are not counted. Its memory goes from 25 MB to 800 MB, and more with more calls.
--control: the tiles have 300 kB, so they are counted.
"""

import asyncio
import os
import time

import rille

import lab
from clients_lab import CONTROL

node = lab.team(2)[0].start()


async def main() -> None:
    client = rille.AsyncClient(node.dir)
    for key in range(20):
        await client.write("map.coarse", str(key), os.urandom(300_000 if CONTROL else 200_000))

    async def size(key: int) -> int:
        return len((await client.get("map.coarse", str(key % 20))).record.payload)

    before, reads = node.peak_mb(), asyncio.gather(*map(size, range(4000)))
    await asyncio.sleep(0.01), time.sleep(2), await reads
    lab.verdict(
        node.peak_mb() < before + 150, f"the node's memory has gone from {before} MB to {node.peak_mb()} MB"
    )


asyncio.run(main())
