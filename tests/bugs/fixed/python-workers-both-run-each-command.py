"""A command is handed over at most once (commands.md).

Two worker threads of a rover's program take commands from one `serve`. Both get each command, and run it.
--control: each has a `serve` of its own.
"""

import threading
import time

import rille

from clients_lab import CONTROL, team
from lab import verdict

lander, rover = team(2)
caller, server, ran = rille.Client(lander.dir), rille.Client(rover.dir), []
shared = None if CONTROL else server.serve("command")


def work() -> None:
    for request in shared or server.serve("command"):
        ran.append(request.payload[0])
        request.reply(b"done")


for _ in range(2):
    threading.Thread(target=work, daemon=True).start()
for number in range(10):
    time.sleep(0.3)
    caller.call("command", "n1", bytes([number]), timeout=20)
time.sleep(1)
verdict(sorted(ran) == list(range(10)), f"of commands 0-9 the program ran {ran}")
