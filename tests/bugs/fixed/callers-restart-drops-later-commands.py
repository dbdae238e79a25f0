#!/usr/bin/env python3
"""A command is handed over if the two nodes are in touch and a program waits for it (guide/commands.md).

A lander sends 5 commands a second, each with 3 s, over a relay whose links lose a tenth of the frames and take 40 ms. After a minute
its node is restarted cleanly. It must get all of the rover's living questions and replies again before it sees a new question,
so the commands that are sent after the restart expire. --lossless: no frame is lost. --control: no restart.
"""

import contextlib
import sys
import threading
import time

import rille

from files_lab import CONTROL, Team, verdict

RATE, BEFORE, AFTER = 5, 300, 100
team = Team("rover", "puck=relay", "lander")
team.radio.set([(0, 1), (1, 2)], 100 if "--lossless" in sys.argv else 90)
team.radio.shared.delay = 0.04
rover, lander = (rille.Client(node.dir) for node in team.start()[::2])
ran = set()


def serve() -> None:
    for request in rover.serve("command"):
        ran.add(int(request.payload))
        request.reply(b"done")


def call(number: int) -> None:
    with contextlib.suppress(rille.OutcomeUnknown):
        lander.call("command", "rover", b"%d" % number, timeout=3)


def stream(numbers: range) -> None:
    for number in numbers:
        threading.Thread(target=call, args=[number], daemon=True).start()
        time.sleep(1 / RATE)
    time.sleep(3)


threading.Thread(target=serve, daemon=True).start()
stream(range(-BEFORE, 0))
if not CONTROL:
    team.nodes[2].stop()
    team.nodes[2].start()
stream(range(AFTER))
lost = sorted(set(range(AFTER)) - ran)
verdict(
    not lost,
    f"{sum(it < 0 for it in ran)} of {BEFORE} ran before; {len(lost)} of {AFTER} later ones never ran: {lost}",
)
