#!/usr/bin/env python3
"""A command whose node goes away during the call exits with 4, as it may have taken effect (commands.md, CHANGELOG).

`rille claim` waits for paused teammates when its node is stopped. It exits with 1, and the task is then that node's.
--revoke: `rille revoke` exits with 1 too. --control: `rille release` is cut off instead.
"""
# Variants: --revoke

import signal
import subprocess
import sys
import time

import lab
from clients_lab import CONTROL, team

IS_REVOKE = "--revoke" in sys.argv and not CONTROL
rover, *others = team(3)
fence = (others[0] if IS_REVOKE else rover).json("claim", "old")["fence"]
words = ["revoke", "old", "--fence", str(fence)] if IS_REVOKE else ["claim", "site"]
words = ["release", "old"] if CONTROL else words
for node in others:
    node.process.send_signal(signal.SIGSTOP)
call = subprocess.Popen([lab.RILLE, *words, "-n", rover.dir])
time.sleep(1)
rover.stop()
for node in others:
    node.process.send_signal(signal.SIGCONT)
status = call.wait()
time.sleep(1)
answer = others[1].call("claim", words[1], "--timeout", "20s").stdout.decode().strip()
lab.verdict(status == 4, f"`rille {words[0]}` exited with {status}; a teammate's claim then gets {answer!r}")
