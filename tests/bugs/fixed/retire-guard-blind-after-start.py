#!/usr/bin/env python3
"""`rille retire` refuses "a neighbour that is running" without --force (commands.md).

Four nodes are in range of each other. n0 restarts, and at once is told to retire n3, which is running: a wrong name in
`systemctl restart rille && rille retire ... --patience 10s`. Expected: it is refused. Up to three tries are made.
`--control` waits three seconds after the restart. With `--slow` no frame arrives in the first three seconds, as on a slow, crowded radio.
"""
# Variants: --slow

import subprocess
import sys
import threading
import time

import claims_lab as c
import lab

radio = c.Radio()
nodes = a, b, _, d = c.team(4, radio=radio)
c.start(nodes)
for _ in range(3):
    a.stop()
    if "--slow" in sys.argv:
        radio.split(nodes[1:])
        threading.Timer(3, radio.heal).start()
    a.process = subprocess.Popen([lab.RILLE, "node", a.dir], stderr=subprocess.DEVNULL)
    lab.started.append(a.process)
    time.sleep(3 if c.CONTROL else 0)
    answer = a.ask("retire", "n3", "--yes")
    if "is running" not in answer.get("reason", ""):
        break
lab.verdict(
    "is running" in answer.get("reason", ""),
    f"n3 runs: {d.is_running()}; retire says {answer}; the voters are {b.voters()}",
)
