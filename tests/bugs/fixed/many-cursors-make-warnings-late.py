#!/usr/bin/env python3
"""While there is anything to prune, a node reads all its named cursors anew twice a second, in one step each. No fault is needed.

Two nodes have written to 99 types, of which one has a duration in `keep`. n0 has 3,000 cursors on them, and then one more record comes that they have not read.
Expected: no warning takes over 500 ms, and the node is nearly idle, as with `--control`, which has 30 cursors.
"""

import asyncio
import os
import time

import rille

import lab
from sizes_lab import Warnings, busy, kind, level, team

names = [f"t{i}" for i in range(99)]
n0, n1 = nodes = team(2, [kind("t0", "all", "key", keep="1s")] + [kind(it, "all", "key") for it in names[1:]])
for node in nodes:
    rille.Client(node.start().dir).write_batch([(name, "", b"x") for name in names])
time.sleep(3)
lab.need(lambda: level(n0, n1), 1, "the nodes are not level")
list(replay := rille.Client(n0.dir).subscribe(names, follow=False))


async def make_cursors() -> None:
    async with rille.AsyncClient(n0.dir) as client:
        for first in range(0, 30 if lab.CONTROL else int(os.environ.get("COUNT", 3000)), 30):
            await asyncio.gather(
                *(client.acknowledge(f"reader-{i}", replay.token()) for i in range(first, first + 30))
            )


asyncio.run(make_cursors())
warnings = Warnings(n0, n1)
rille.Client(n0.dir).write("t0", "", b"x")
before = busy(n0.process.pid)
time.sleep(20)
work, seen = busy(n0.process.pid) - before, warnings.look()
lab.verdict(
    not (seen["late"] + seen["missing"] and work > 5), f"n0 worked for {work:.1f} s of 20. Warnings: {seen}"
)
