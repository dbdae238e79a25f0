#!/usr/bin/env python3
"""rille.h: "`RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits for a command to come".

A C program takes commands with a limit of 0 until that times out, once a second. Each command has 1.4 s, so the program asks at least once
while it waits. That call only starts taking it, and by the next the command has expired.
--python: a Python program does the same. --control: the limit is 50 ms.
--held: the node stands still during each of the C program's calls, so that these end before its answer.
--held-patiently: the same, and each command has 10 s, which is enough for further polls.
"""
# Variants: --python, --held-patiently
# Open variants: --held

import subprocess
import sys
import time

import lab
from clients_lab import CONTROL, build, team

CODE = r"""
#include <rille.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    rille_client *client; rille_requests *requests; const rille_request *request;
    if (rille_open(words[1], 10000, &client) || rille_serve(client, "command", -1, &requests)) return 2;
    for (int node = atoi(words[3]);;) {
        if (node) kill(node, SIGSTOP);
        rille_code code = rille_requests_next(requests, atoi(words[2]), &request);
        if (node) kill(node, SIGCONT);
        if (code == RILLE_OK) rille_reply(client, request, "", 0, -1); else sleep(1);
    }
}
"""
PYTHON = """
import rille, sys, time
requests = rille.Client(sys.argv[1]).serve("command")
while True:
    try:
        requests.next(int(sys.argv[2]) / 1000).reply(b"")
    except TimeoutError:
        time.sleep(1)
"""
program = [sys.executable, "-c", PYTHON] if "--python" in sys.argv else [build("server.c", CODE)]
rover, lander = team(2)
held = str(rover.process.pid if {"--held", "--held-patiently"} & {*sys.argv} and not CONTROL else 0)
lab.started.append(subprocess.Popen([*program, rover.dir, "50" if CONTROL else "0", held]))
time.sleep(4)
replies, timeout = 0, "10s" if "--held-patiently" in sys.argv else "1400ms"
for _ in range(12):
    end = time.monotonic() + 3.27
    replies += lander.call("call", "command", "n0", "stop", "--timeout", timeout).returncode == 0
    time.sleep(max(0, end - time.monotonic()))
lab.verdict(replies == 12, f"the program answered {replies} of 12 commands")
