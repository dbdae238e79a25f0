"""Times the Python clients: python python/benchmark.py NODE_DIRECTORY

Use a new node of a team made by `rille init`, or let `cargo bench --bench local -- python` start one.
"""

import asyncio
import random
import sys
import time
from collections.abc import Iterator

import rille

CALLS = 2000
BATCHES, BATCH = 100, 1000
PAYLOAD = bytes(range(64))
TILES = [("image", "", random.Random(1).randbytes(64 << 10))] * 16


def timed(name: str) -> Iterator[int]:
    """Times each turn of the loop that it drives."""
    times = []
    for index in range(CALLS):
        start = time.perf_counter()
        yield index
        times.append((time.perf_counter() - start) * 1000)
    times.sort()
    print(f"{name}: p50 {times[CALLS // 2]:.2f} ms, p99 {times[CALLS * 99 // 100]:.2f} ms")


def blocking(node: str) -> None:
    with rille.Client(node) as client:
        for index in timed("blocking write"):
            client.write("map.coarse", str(index), PAYLOAD)
        for index in timed("blocking get"):
            client.get("map.coarse", str(index))

        before = client.subscribe("finding", now=True)
        before.close()
        start = time.perf_counter()
        for _ in range(BATCHES):
            client.write_batch([("finding", "", PAYLOAD)] * BATCH)
        print(f"blocking batches: {BATCHES * BATCH / (time.perf_counter() - start):.0f} records/s")

        start = time.perf_counter()
        count = sum(1 for _ in client.subscribe("finding", token=before.token(), follow=False))
        print(f"blocking replay: {count / (time.perf_counter() - start):.0f} records/s")

        start = time.perf_counter()
        for _ in range(BATCHES):
            client.write_batch(TILES)
        megabytes = BATCHES * sum(len(payload) for _, _, payload in TILES) / 1e6
        print(f"blocking tiles: {megabytes / (time.perf_counter() - start):.0f} MB/s")


async def with_asyncio(node: str) -> None:
    async with rille.AsyncClient(node) as client:
        for index in timed("asyncio write"):
            await client.write("map.coarse", str(index), PAYLOAD)
        for index in timed("asyncio get"):
            await client.get("map.coarse", str(index))


if __name__ == "__main__":
    blocking(sys.argv[1])
    asyncio.run(with_asyncio(sys.argv[1]))
