#!/usr/bin/env python3
"""A command is handed over if the robot is in touch and a program waits for it (guide/commands.md).

A lander sends 10 commands a second, a tenth of `max_rate`, each with 3 s. The link loses nothing and takes 100 ms each way.
Once the queue is 3 s long, the rover asks only for commands that expire before the answer is back, and so runs none at all.
--control: 3 a second.
"""

import threading
import time

import rille

from files_lab import CONTROL, Team, verdict

RATE, SECONDS, DELAY = 3 if CONTROL else 10, 20, 0.1
team = Team("rover", "lander")
team.radio.shared.delay = DELAY
rover, lander = (rille.Client(node.dir) for node in team.start())
ran = []


def serve() -> None:
    for request in rover.serve("command"):
        ran.append(int(request.payload))
        request.reply(b"done")


def call(number: int) -> None:
    try:
        lander.call("command", "rover", b"%d" % number, timeout=3)
    except rille.OutcomeUnknown:
        pass


threading.Thread(target=serve, daemon=True).start()
began = time.monotonic() + 2
for number in range(RATE * SECONDS):
    time.sleep(max(0, began + number / RATE - time.monotonic()))
    threading.Thread(target=call, args=[number], daemon=True).start()
time.sleep(3.5)
counts = [sum(number // RATE == second for number in ran) for second in range(SECONDS)]
verdict(
    len(ran) == RATE * SECONDS, f"{len(ran)} of {RATE * SECONDS} ran; by the second of their call: {counts}"
)
