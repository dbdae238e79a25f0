"""One caller's commands come in order (guide/commands.md).

The caller's node is frozen for 0.2 s. One program calls "drive" and gives up. Another then calls "stop".
--control: the node is not frozen.
"""

import asyncio

import rille

from record_lab import kind, race, team, verdict

radio, (lander, rover) = team(2, [kind("command", "all", "time-sensitive", expiry="60s")])
radio.groups([lander.start(), rover.start()])
ran = []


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
        await race(lander, call(drive), call(stop))
    server.cancel()
    wrong = sum(drive in ran[ran.index(stop) :] for drive, stop in pairs)
    verdict(not wrong, f"drive ran after stop in {wrong} of {len(pairs)} rounds")


asyncio.run(main())
