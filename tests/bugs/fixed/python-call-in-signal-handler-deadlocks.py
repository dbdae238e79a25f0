#!/usr/bin/env python3
"""A write returns once it is fsynced (api.md). Only C's header forbids calls in signal handlers; Python's run between two bytecodes.

A Python program writes batches of tiles. Its SIGTERM handler saves a last finding through the same client, and exits. If the signal
comes while the client holds the lock of its floors, the handler waits for that lock for ever. The program is run 100 times.
--control: the handler sets a flag, and the loop saves the finding.
"""

import random
import subprocess
import sys
import time

import lab
from clients_lab import CONTROL, team, until

RUNS = 100
PROGRAM = """
import signal, sys, rille
client, signals = rille.Client(sys.argv[1]), []

def sign_off(*_):
    client.write("finding", "last", b"parked")
    sys.exit()

signal.signal(signal.SIGTERM, (lambda *it: signals.append(it)) if sys.argv[2] == "flag" else sign_off)
client.status()
print("ready", flush=True)
while not signals:
    client.write_batch([("map.coarse", str(tile), b"x") for tile in range(500)])
sign_off()
"""

a, _ = team(2)
hung = 0
for _ in range(RUNS):
    words = [sys.executable, "-c", PROGRAM, a.dir, "flag" if CONTROL else "call"]
    lab.started.append(program := subprocess.Popen(words, stdout=subprocess.PIPE))
    assert program.stdout.readline() == b"ready\n"
    time.sleep(0.1 + random.random() / 5)
    program.terminate()
    hung += not until(lambda: program.poll() is not None, 5)
    program.kill()
lab.verdict(not hung, f"{hung} of {RUNS} programs hung in their handler")
