"""A command is withdrawn only if its caller gives up (guide/commands.md).

An asyncio program starts a call. While its node saves the command, it begins 5 s of other work that blocks its loop. Then it awaits the reply.
The robot is in range and serves all the time. The command must run.
--cancelled: the work takes 0.5 s. The program then cancels the call, and sends a "stop" that has 2 s. That must not wait behind the first.
--control: the work takes 2 s.
"""
# Variants: --cancelled

import asyncio
import signal
import subprocess
import sys
import time

import rille

from files_lab import CONTROL, Team, verdict

CANCELLED = "--cancelled" in sys.argv
rover, lander = Team("rover", "lander").start()
rover.spawn("serve", "command", after=("--", "cat"), stdout=subprocess.DEVNULL)


async def main() -> bytes | rille.OutcomeUnknown:
    client = rille.AsyncClient(lander.dir)
    await client.call("command", "rover", b"first", timeout=20)
    # The pause stands for a slow fsync.
    lander.process.send_signal(signal.SIGSTOP)
    call = asyncio.ensure_future(client.call("command", "rover", b"drive", timeout=15))
    await asyncio.sleep(0.2)
    lander.process.send_signal(signal.SIGCONT)
    time.sleep(2 if CONTROL else 0.5 if CANCELLED else 5)  # noqa: ASYNC251
    if CANCELLED:
        call.cancel()
        call = client.call("command", "rover", b"stop", timeout=2)
    try:
        return await call
    except rille.OutcomeUnknown as error:
        return error


answer = asyncio.run(main())
verdict(answer == (b"stop" if CANCELLED else b"drive"), f"the caller is answered {answer!r}")
