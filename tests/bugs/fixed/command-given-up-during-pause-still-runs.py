"""A caller that gives up withdraws its unreleased command, also while its node is paused (guide/commands.md).

A command waits for a robot that serves none yet. The caller's node is paused. The robot's program starts, and the caller is killed.
The node goes on, and finds the robot's question and the caller's hang-up at once. The robot must get only the next command.
--asyncio: the caller is a task that is cancelled, so its connection stays open.
--control: the caller gives up before the pause.
"""
# Variants: --asyncio

import signal
import subprocess
import sys
import time

import rille

import lab
from clients_lab import CONTROL, need, team

CALLER = """
import asyncio, rille, signal, sys
async def main():
    call = asyncio.ensure_future(rille.AsyncClient(sys.argv[1]).call("command", "n1", sys.argv[2].encode()))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, call.cancel)
    await asyncio.wait([call])
    print("given up", flush=True)
    await asyncio.sleep(60)
asyncio.run(main())
"""
lander, rover = team(2)
ran = []
for name in [f"drill-{number}" for number in range(6)]:
    words = [lab.RILLE, "call", "command", "n1", name, "-n", lander.dir]
    words = [sys.executable, "-c", CALLER, lander.dir, name] if "--asyncio" in sys.argv else words
    lab.started.append(caller := subprocess.Popen(words, stdout=subprocess.PIPE))
    need(lambda: name.encode() in rover.call("sub", "command", "--no-follow").stdout, "the command arrives")
    if CONTROL:
        caller.terminate(), caller.stdout.readline(), time.sleep(0.5)
    lander.process.send_signal(signal.SIGSTOP)
    with rille.Client(rover.dir) as client, client.serve("command") as requests:
        lab.drain(requests, 0.5)
        CONTROL or (caller.terminate(), caller.stdout.readline())
        time.sleep(0.5)
        lander.process.send_signal(signal.SIGCONT)
        words = [lab.RILLE, "call", "command", "n1", "stop", "-n", lander.dir]
        lab.started.append(subprocess.Popen(words, stdout=subprocess.DEVNULL))
        while (request := requests.next(30)).payload != b"stop":
            ran.append(request.payload)
        request.reply(b"")
lab.verdict(not ran, f"of 6 commands whose callers had given up, these have run: {ran}")
