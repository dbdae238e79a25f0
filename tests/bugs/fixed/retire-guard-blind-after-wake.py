#!/usr/bin/env python3
"""`rille retire` refuses a neighbour that is running, unless with `--force` (commands.md).

Four nodes are in range of each other. n0 is suspended for 8 s: its process is frozen and its radio is off. On waking it is at once told to retire n3,
which has been running beside it all along. Expected: it is refused. Up to three tries are made. `--control` waits three seconds after waking.
With `--freeze` the radio stays on. With `--slow` no frame arrives in the first second, as while a radio joins its network.
"""

import signal
import sys
import threading
import time

import claims_lab as c
import lab

radio = c.Radio()
nodes = a, b, _, d = c.team(4, radio=radio)
c.start(nodes)
for n in range(3):
    a.process.send_signal(signal.SIGSTOP)
    if "--freeze" not in sys.argv:
        radio.split(nodes[1:])
    time.sleep(8)
    threading.Timer(1, radio.heal).start() if "--slow" in sys.argv else radio.heal()
    a.process.send_signal(signal.SIGCONT)
    time.sleep(3 if c.CONTROL else 0)
    answer = a.ask("retire", "n3", "--yes")
    if answer["outcome"] != "error":
        lab.verdict(False, f"try {n + 1}: {answer}; n3 runs: {d.is_running()}; voters: {b.voters()}")
    assert "is running" in answer["reason"], answer
lab.verdict(True, "refused three times")
