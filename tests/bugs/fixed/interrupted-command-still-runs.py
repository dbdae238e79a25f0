"""A caller that gives up withdraws its unreleased command, however it gives up (guide/commands.md).

The robot is off. An operator runs `rille call`, and presses Ctrl-C. Another command follows, and the robot starts. It must get only that one.
--asyncio: the caller is a task that is cancelled. --blocking: it is a Python call that Ctrl-C interrupts. Both programs go on running.
--forked: it is killed, and a child keeps its socket open.
--down: it is killed while its node is down.
--control: the call ends by its timeout.
"""
# Variants: --asyncio, --blocking, --forked, --down

import os
import signal
import subprocess
import sys
import time

import lab
from files_lab import CONTROL, RILLE, Team, need, verdict

CALLERS = {
    "--asyncio": """
async def main():
    client = rille.AsyncClient(sys.argv[1])
    call = asyncio.ensure_future(client.call("command", "rover", b"drive"))
    asyncio.get_running_loop().add_signal_handler(signal.SIGINT, call.cancel)
    await asyncio.sleep(60)
asyncio.run(main())
""",
    "--blocking": """
signal.signal(signal.SIGINT, signal.default_int_handler)
client = rille.Client(sys.argv[1])
try:
    client.call("command", "rover", b"drive")
except KeyboardInterrupt:
    time.sleep(60)
""",
    "--forked": """
signal.signal(signal.SIGINT, signal.SIG_DFL)
client = rille.Client(sys.argv[1])
client.status()
time.sleep(60) if not os.fork() else client.call("command", "rover", b"drive")
""",
}
rover, lander = Team("rover", "lander").start()
rover.kill()
if code := CALLERS.get(sys.argv[-1]):
    words = [sys.executable, "-c", f"import asyncio, os, rille, signal, sys, time{code}", lander.dir]
else:
    words = [RILLE, "call", "command", "rover", "drive", "-n", lander.dir] + ["--timeout", "2s"] * CONTROL
caller = subprocess.Popen(
    words, process_group=0, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
)
lab.started.append(caller)
need(lambda: b"drive" in lander.call("sub", "command", "--no-follow").stdout, 20, "the command is not saved")
time.sleep(2)
if "--down" in sys.argv:
    lander.kill()
caller.send_signal(signal.SIGINT)
time.sleep(1)
if "--down" in sys.argv:
    lander.start()
lander.order("command", "rover", "stop")
time.sleep(1)
command = rover.start().take("command")
os.killpg(caller.pid, signal.SIGKILL) if caller.returncode is None else None
verdict(command == b"stop", f"the robot's program is handed {command}")
