"""Model-written. Pausing a node "costs time" (promises.md). A write gets `OverRate` if its *client* stops in the middle of it (other-clients.md).

An asyncio program writes eight images of 12 MB with `gather`. Its node is paused for 11 s meanwhile. When that goes on, it takes its own pause
for the client's, and refuses a write: "the client stopped sending". --control: the pause lasts 5 s.
"""

import asyncio
import signal
import time

import rille

import lab
from clients_lab import CONTROL

node = lab.team(2)[0].start()


async def main() -> None:
    client, image = rille.AsyncClient(node.dir), bytes(12_000_000)
    writes = asyncio.gather(
        *(client.write("diagnostics", str(key), image) for key in range(8)), return_exceptions=True
    )
    # The pause begins once the node has given the first two their turns.
    await asyncio.sleep(0), time.sleep(0.3)
    (
        node.process.send_signal(signal.SIGSTOP),
        await asyncio.sleep(5 if CONTROL else 11),
        node.process.send_signal(signal.SIGCONT),
    )
    errors = [it for it in await writes if isinstance(it, Exception)]
    lab.verdict(not errors, f"{len(errors)} of 8 writes have failed: {errors[:1]}")


asyncio.run(main())
