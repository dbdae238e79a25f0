"""A command waits while no program serves its type (guide/commands.md).

A Python server forks a worker, and is killed while it waits. A command comes a second later, and then the server's successor starts.
--control: it has no worker.
"""

import os
import signal
import subprocess
import sys
import time

import lab
from files_lab import CONTROL, Team, verdict

SERVER = """
import os, rille, sys, time
requests = rille.Client(sys.argv[1]).serve("command")
if sys.argv[2] == "fork" and not os.fork():
    time.sleep(60)
    os._exit(0)
print(flush=True)
requests.next()
"""
rover, lander = Team("rover", "lander").start()
words = [sys.executable, "-c", SERVER, rover.dir, "" if CONTROL else "fork"]
lab.started.append(server := subprocess.Popen(words, stdout=subprocess.PIPE, process_group=0))
server.stdout.readline()
time.sleep(1)
server.kill()
time.sleep(1)
lander.order("command", "rover", "drill")
time.sleep(3)
command = rover.take("command")
os.killpg(server.pid, signal.SIGKILL)
verdict(command == b"drill", f"the successor got {command}")
