#!/usr/bin/env python3
"""Only a crash loses the commands that a node has asked for (guide/commands.md).

A lander sends 30 commands, and the rover's node asks for them together. While the program works them off, the node is restarted
cleanly six times. Each boot hands one over, but the fifth restart drops all the rest. --control: four restarts.
"""

import contextlib
import threading
import time

import rille

from files_lab import CONTROL, Team, until, verdict

COUNT = 30
team = Team("rover", "puck=relay", "lander")
team.line(*team.nodes)
team.radio.shared.delay = 0.04
rover, lander = (rille.Client(node.dir) for node in team.start()[::2])
ran = []


def serve() -> None:
    for request in rover.serve("command"):
        ran.append(int(request.payload))
        time.sleep(0 if len(ran) < 6 else 0.5)
        with contextlib.suppress(rille.Error):
            request.reply(b"done")


def call(number: int) -> None:
    with contextlib.suppress(rille.OutcomeUnknown):
        lander.call("command", "rover", b"%-200d" % number)


began = time.monotonic()
for number in range(COUNT):
    threading.Thread(target=call, args=[number], daemon=True).start()
    time.sleep(0.03)
threading.Thread(target=serve, daemon=True).start()
until(lambda: len(ran) > 6, 10)
for _ in range(4 if CONTROL else 6):
    before = len(ran)
    until(lambda: len(ran) > before, 6, 0.01)
    time.sleep(0.2)
    team.nodes[0].stop()
    team.nodes[0].start()
until(lambda: len(ran) == COUNT, began + 60 - time.monotonic())
verdict(
    len(ran) == COUNT,
    f"after {time.monotonic() - began:.0f} s, these have not run: {sorted(set(range(COUNT)) - set(ran))}",
)
