#!/usr/bin/env python3
"""`rille retire` refuses a neighbour that is running, and "first listens for that node for six seconds" (commands.md).

Four nodes are in range of each other. n0's node is down, and `rille retire n3 --yes --patience 30s` waits for it. It starts 7 s later. n3 has been running
all along. Expected: the command is refused. `--control` gives the command only 1 s before n0 is back. With `--freeze` n0 is paused instead, with its radio off, and the command has no
`--patience`. No frame arrives in n0's first second, as while a radio joins its network, unless with `--fast`.
"""
# Variants: --freeze

import signal
import subprocess
import sys
import threading
import time

import claims_lab as c
import lab

FREEZE = "--freeze" in sys.argv
radio = c.Radio()
nodes = a, b, _, d = c.team(4, radio=radio)
c.start(nodes)
a.process.send_signal(signal.SIGSTOP) if FREEZE else a.stop()
radio.split(nodes[1:])
time.sleep(7 if c.CONTROL else 1)
words = [lab.RILLE, "retire", "n3", "--yes", "-n", a.dir, *([] if FREEZE else ["--patience", "30s"])]
command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
lab.started.append(command)
time.sleep(1 if c.CONTROL else 7)
threading.Timer(1, radio.heal).start() if "--fast" not in sys.argv else radio.heal()
a.process.send_signal(signal.SIGCONT) if FREEZE else a.start()
said = command.communicate(timeout=60)[0].strip()
assert command.returncode == 0 or "is running" in said, said
lab.verdict(command.returncode != 0, f"{said!r}; n3 runs: {d.is_running()}; voters: {b.voters()}")
