#!/usr/bin/env python3
"""Threads and signal handlers may share a `rille.Client` (api.md), and "Python hung in signal handlers" is fixed (CHANGELOG).

A program follows the findings, and its signal handler closes the subscription. If the signal comes while the client answers a checkpoint,
the program hangs for good. The signals here come about 100 ms after a first record, as checkpoints do. --anytime: at any time.
--ctrl-c: the handler is Python's own for Ctrl-C, and `with` closes the subscription. --control: the signals come between checkpoints.
--down: the node is down, and the signals come as the subscription tries to reconnect.
"""
# Variants: --ctrl-c, --down, --down --ctrl-c

import itertools
import select
import signal
import subprocess
import sys
import threading
import time

import rille

import lab
from clients_lab import CONTROL, team

DOWN = "--down" in sys.argv
TIMES = (
    (0.02, 0.023)
    if CONTROL
    else (0.01, 0.11)
    if "--anytime" in sys.argv
    else (0.05, 0.054)
    if DOWN
    else (0.1, 0.103)
)
PROGRAM = f"""import contextlib, faulthandler, os, random, rille, signal, sys, time
faulthandler.register(signal.SIGUSR1, all_threads=False)
client = rille.Client(sys.argv[1])
signal.signal(signal.SIGALRM, signal.default_int_handler if {"--ctrl-c" in sys.argv} else lambda *_: findings.close())
subscriptions = (client.subscribe("finding", now=True) for _ in range({400 if DOWN else 1000}))
if {DOWN}:
    subscriptions = list(subscriptions)
    os.kill(int(sys.argv[2]), signal.SIGTERM), time.sleep(2)
for findings in subscriptions:
    with contextlib.suppress(KeyboardInterrupt), findings:
        {DOWN} or findings.next()
        signal.setitimer(signal.ITIMER_REAL, random.uniform{TIMES})
        for event in findings:
            pass
    print(flush=True)"""
node = team(2)[0]


def write() -> None:
    client = rille.Client(node.dir)
    for number in itertools.count():
        client.write("finding", str(number), b""), time.sleep(0.02)


DOWN or threading.Thread(target=write, daemon=True).start()
lab.started.append(
    program := subprocess.Popen(
        [sys.executable, "-c", PROGRAM, node.dir, str(node.process.pid)],
        stdout=subprocess.PIPE,
        stderr=open(lab.FOLDER / "errors", "w"),
        bufsize=0,
    )
)
for count in range(1, 1001 if "--anytime" in sys.argv and not DOWN else 401):
    if not select.select([program.stdout], [], [], 20)[0]:
        program.send_signal(signal.SIGUSR1), time.sleep(0.5)
        lab.verdict(False, f"the program has hung for 20 s at signal {count}")
    if not program.stdout.read(1):
        lab.verdict(False, f"the program has ended with an error at signal {count}")
lab.verdict(True, f"{count} signals have each ended their subscription")
