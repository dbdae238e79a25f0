#!/usr/bin/env python3
"""Opening many `wait_received` calls takes quadratic time, in which the node does nothing else. No fault is needed.

n2 is away. n0 writes 8,000 small records, which n1 gets. A program on n0 then waits for n2 to receive each, while another writes a warning every 100 ms.
Expected: no warning takes over 500 ms, as with `--control`, which waits for n1.
`--deleted` needs only 1,000 waits: the records are tiles that both teammates have, and n1 has deleted the first and the last. Its control deletes none.
"""

import asyncio
import os
import sys
import threading

import rille

from lab import leave
from store_lab import Team, now

plain, control = "--deleted" not in sys.argv, "--control" in sys.argv
count = int(os.environ.get("COUNT", 8000 if plain else 1000))
types = {
    "map": dict(policy="all" if plain else "latest", urgency="key"),
    "warning": dict(policy="all", urgency="time-sensitive", expiry="2s"),
}
team = Team(3, types)
calls, done = [], threading.Event()


def warn(pid):
    cpu = lambda: sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / 100
    c = rille.Client(team.dir("n0"), patience=30)
    while not done.wait(0.1):
        began, before = now(), cpu()
        c.write("warning", "", b"stop")
        calls.append((now() - began, cpu() - before))


async def main():
    team.start(*team.names[: 2 if plain else 3], wait=False)
    n0, n1 = [rille.AsyncClient(team.dir(n), patience=30) for n in ("n0", "n1")]
    receipts = await n0.write_batch([("map", str(i), b"x") for i in range(count)])
    for n in team.process.keys() - {"n0"}:
        assert await n0.wait_received(receipts[-1], n, timeout=20)
    for i in () if plain or control else (0, count - 1):
        await n1.delete("map", str(i))
    await asyncio.sleep(2)
    team.kill("n2")
    await asyncio.sleep(4)
    thread = threading.Thread(target=warn, args=(team.process["n0"].pid,), daemon=True)
    thread.start()
    waits = []
    for receipt in receipts:
        waits.append(asyncio.ensure_future(n0.wait_received(receipt, "n1" if control else "n2")))
        await asyncio.sleep(0)
    await asyncio.sleep(15)
    done.set()
    await asyncio.to_thread(thread.join, 70)
    took, busy = max(calls)
    leave(
        int(took > 1 and busy > 0.5),
        f"the slowest of {len(calls)} warnings took {took:.1f} s to write, in which the node used {busy:.1f} s of processor time",
    )


try:
    asyncio.run(main())
except Exception as error:
    leave(2, f"set-up failed: {error!r}")
