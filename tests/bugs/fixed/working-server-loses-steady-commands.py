#!/usr/bin/env python3
"""The node asks for all of a caller's commands once its questions have held them up for half a second (guide/commands.md).

A lander sends 3 commands a second, each with 3 s. The program needs 250 ms for one, so it could do 4. The link takes 100 ms each way.
The node sets the program's work off against its waits, so it goes on asking for one at a time, and the queue grows until commands expire.
--burst: 20 commands at once, with 7 s for their 5 s of work. --control: the program needs no time.
"""
# Variants: --burst

import contextlib
import sys
import threading
import time

import rille

from files_lab import CONTROL, Team, verdict

COUNT, RATE, TIMEOUT = (20, 100, 7) if "--burst" in sys.argv else (90, 3, 3)
team = Team("rover", "lander")
team.radio.shared.delay = 0.1
rover, lander = (rille.Client(node.dir) for node in team.start())
ages = {}


def serve() -> None:
    for request in rover.serve("command"):
        ages[int(request.payload)] = time.monotonic() - began - int(request.payload) / RATE
        time.sleep(0 if CONTROL else 0.25)
        request.reply(b"done")


def call(number: int) -> None:
    with contextlib.suppress(rille.OutcomeUnknown):
        lander.call("command", "rover", b"%d" % number, timeout=TIMEOUT)


threading.Thread(target=serve, daemon=True).start()
began = time.monotonic() + 2
for number in range(COUNT):
    time.sleep(max(0, began + number / RATE - time.monotonic()))
    threading.Thread(target=call, args=[number], daemon=True).start()
time.sleep(TIMEOUT + 0.5)
lost = sorted(set(range(COUNT)) - set(ages))
verdict(
    not lost,
    f"{len(lost)} of {COUNT} never ran: {lost}; the median wait was {sorted(ages.values())[len(ages) // 2]:.1f} s",
)
