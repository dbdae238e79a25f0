#!/usr/bin/env python3
"""One caller's commands come in order (commands.md), and restarting or pausing a node costs time, never a right answer.

One client of the lander starts a command every 200 ms, without waiting for replies, while its node restarts. The rover runs them in another
order, so "drive" can follow "stop". --pause: the node is paused instead, which holds. --burst: no fault; they are a new client's first calls, started at once.
--control: they are 200 ms apart, with no fault.
"""
# Variants: --pause, --burst

import asyncio
import signal
import sys

import rille

import lab
from clients_lab import CONTROL, team

BURST, PAUSE = "--burst" in sys.argv, "--pause" in sys.argv
lander, rover = team(2)
rounds = []


async def serve() -> None:
    async for request in await rille.AsyncClient(rover.dir).serve("command"):
        rounds[-1].append(request.payload[0])
        await request.reply(b"")


async def main() -> None:
    server = asyncio.create_task(serve())
    for _ in range(5):
        rounds.append([])
        client = rille.AsyncClient(lander.dir)
        BURST or await client.status()
        if has_fault := not (CONTROL or BURST):
            lander.process.send_signal(signal.SIGSTOP) if PAUSE else lander.stop()
        calls = []
        for number in range(6):
            await asyncio.sleep(0 if BURST else 0.2)
            calls.append(asyncio.create_task(client.call("command", "n1", bytes([number]), timeout=30)))
        await asyncio.sleep(0.2)
        if has_fault:
            lander.process.send_signal(signal.SIGCONT) if PAUSE else await asyncio.to_thread(lander.start)
        await asyncio.gather(*calls, return_exceptions=True)
    server.cancel()


asyncio.run(main())
lab.verdict(all(it == sorted(it) for it in rounds), f"the rover ran {rounds}")
