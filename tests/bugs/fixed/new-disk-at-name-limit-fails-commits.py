"""Once names have filled the disks, a new one gets `DiskFull`, "and other calls go on" (limits.md). A lost disk is refilled (disk-faults.md).

Five voters have disks of 12 MiB and no budget. n0 claims long names until it gets `DiskFull`. n4, which holds nothing, then loses its log.
Expected: no commit fails, n4 votes again within a minute, and n0's calls are answered meanwhile.
--names N: stop at so many names.
--control: n4 only restarts.
"""

import asyncio
import contextlib
import os
import sys
import time

import rille

import lab
from claims_lab import CONTROL, say, start
from names_lab import fast_team, give_disks, with_failed_commits

NAMES = int(sys.argv[sys.argv.index("--names") + 1]) if "--names" in sys.argv else 20_000
channel, nodes = fast_team(5)
node, *_, last = nodes
give_disks("12m", *nodes)
start(nodes)


async def main() -> None:
    rover, numbers = rille.AsyncClient(node.dir, patience=8), iter(range(NAMES))

    async def work() -> None:
        with contextlib.suppress(rille.DiskFull):
            for number in numbers:
                await rover.claim(f"d/{number}".ljust(242, "x"), timeout=30)

    await rover.claim("probe")
    await asyncio.gather(*(work() for _ in range(100)))
    say(len(await rover.held()), "tasks")
    last.kill()
    if not CONTROL:
        last.wipe()
    last.start()
    began, sent, slowest = time.monotonic(), channel.shared.sent_bytes, 0.0
    while not (votes := last.votes()) and time.monotonic() < began + int(os.environ.get("WAIT", 60)):
        asked = time.monotonic()
        with contextlib.suppress(rille.Error, TimeoutError):
            await rover.release("probe", timeout=30)
            await rover.claim("probe", timeout=30)
        slowest = max(slowest, time.monotonic() - asked)
        await asyncio.sleep(1)
    failed = with_failed_commits(nodes)
    lab.verdict(
        votes and not failed and slowest < 30,
        f"n4 votes: {votes} after {time.monotonic() - began:.0f} s and {(channel.shared.sent_bytes - sent) / 1e6:.0f} MB of air; "
        f"slowest release and claim {slowest:.1f} s; commits have failed on {failed}",
    )


asyncio.run(main())
