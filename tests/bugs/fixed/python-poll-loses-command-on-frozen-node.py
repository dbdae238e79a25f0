#!/usr/bin/env python3
"""Pausing a node costs time, never a right answer, and a `TimeoutError` of `Requests.next` "loses none" (commands.md, the docstring).

A rover's program polls for commands between its other work. A command with 20 s to live arrives, and the rover's node is then paused for 3 s, during which
a poll times out. The node hands the command to that poll when it goes on, so the program never gets it. --control: no poll is made during the pause.
"""

import contextlib
import signal
import threading
import time

import rille

from clients_lab import CONTROL, team
from lab import until, verdict

lander, rover = team(2)
caller, requests, ran = rille.Client(lander.dir), rille.Client(rover.dir).serve("command"), []


def call(number: int) -> None:
    with contextlib.suppress(rille.OutcomeUnknown):
        caller.call("command", "n1", bytes([number]), timeout=20)


def poll() -> None:
    with contextlib.suppress(TimeoutError):
        request = requests.next(0.1)
        ran.append(request.payload[0]), request.reply(b"")


for number in range(6):
    poll()
    threading.Thread(target=call, args=[number], daemon=True).start()
    time.sleep(1)
    rover.process.send_signal(signal.SIGSTOP)
    time.sleep(0.4)
    threading.Timer(2.6, rover.process.send_signal, [signal.SIGCONT]).start()
    time.sleep(2.1) if CONTROL else poll()
    time.sleep(1)
    until(lambda: poll() or number in ran, 5)
verdict(ran == list(range(6)), f"of commands 0-5 the program got {ran}")
