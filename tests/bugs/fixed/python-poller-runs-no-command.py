#!/usr/bin/env python3
"""`Requests.next`: "A `TimeoutError` loses none".

A Python program's main loop takes all waiting commands once a second, with `next(0)`. The lander sends two a second, each with 5 s.
The program gets one a round at most, and none once the queue is 5 s long.
--control: it polls with `next(0.3)`.
"""

import contextlib
import subprocess
import threading
import time

import rille

from files_lab import CONTROL, Team, verdict

rover, lander = Team("rover", "lander").start()
ran = []


def serve() -> None:
    requests = rille.Client(rover.dir).serve("command")
    while True:
        with contextlib.suppress(TimeoutError):
            while request := requests.next(0.3 if CONTROL else 0):
                ran.append(int(request.payload))
                request.reply(b"done")
        time.sleep(1)


threading.Thread(target=serve, daemon=True).start()
for number in range(50):
    lander.spawn(
        "call",
        "command",
        "rover",
        number,
        "--timeout",
        "5s",
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(0.5)
time.sleep(5)
verdict(len(ran) == 50, f"{len(ran)} of 50 ran: {ran}")
