#!/usr/bin/env python3
"""`Requests.next`: "A `TimeoutError` loses none." A command waits until its deadline for a server (guide/commands.md).

A Python program asks with `next(0)` between pieces of work. An fsync takes 20 ms. The poll raises TimeoutError, but the node has asked
for the command. Two seconds later the node is restarted cleanly, and the command, which has 50 s left, must still come.
--control: the program does not poll before the restart.
"""

import contextlib
import subprocess
import time

import rille

import lab
from clients_lab import CONTROL, need, team

SLOW = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
SLOW += ["-e", "inject=fsync,fdatasync:delay_exit=20000"]
rover, lander = team(2)
rover.stop()
rover.start(*SLOW)
time.sleep(3)
requests, got = rille.Client(rover.dir).serve("command"), []


def poll(timeout: float) -> None:
    with contextlib.suppress(TimeoutError):
        got.append(requests.next(timeout).payload)


lab.started.append(subprocess.Popen([lab.RILLE, "call", "command", "n0", "stop", "-n", lander.dir]))
need(lambda: b"stop" in rover.call("sub", "command", "--no-follow").stdout, "the command arrives")
if not CONTROL:
    poll(0)
time.sleep(2)
rover.stop()
rover.start()
poll(10)
lab.verdict(got == [b"stop"], f"the program got {got}")
