"""One caller's commands come in order (guide/commands.md).

The caller's node is frozen for 0.2 s. One program calls "drive" and gives up. Another then calls "stop".
--control: the node is not frozen.
"""

import asyncio
import contextlib
import signal

import rille

from record_lab import CONTROL, kind, team, verdict

radio, (lander, rover) = team(2, [kind("command", "all", "time-sensitive", expiry="60s")])
radio.groups([lander.start(), rover.start()])
ran = []


async def race(first, second):
    """Gives up one call, and then makes another through a second client."""
    async with rille.AsyncClient(lander.dir) as planner, rille.AsyncClient(lander.dir) as operator:
        await planner.status()
        await operator.status()
        if not CONTROL:
            lander.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.02)
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(first(planner), 0.1)
        later = asyncio.ensure_future(second(operator))
        await asyncio.sleep(0.05)
        lander.process.send_signal(signal.SIGCONT)
        return await later


async def serve():
    async for request in await rille.AsyncClient(rover.dir).serve("command"):
        ran.append(request.payload)
        await request.reply(b"")


def call(payload: bytes):
    return lambda client: client.call("command", rover.name, payload)


async def main():
    server = asyncio.create_task(serve())
    pairs = [(b"drive %d" % i, b"stop %d" % i) for i in range(120)]
    for drive, stop in pairs:
        await race(call(drive), call(stop))
    server.cancel()
    wrong = sum(drive in ran[ran.index(stop) :] for drive, stop in pairs)
    verdict(not wrong, f"drive ran after stop in {wrong} of {len(pairs)} rounds")


asyncio.run(main())
