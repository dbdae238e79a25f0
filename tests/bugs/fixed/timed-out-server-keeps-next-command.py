#!/usr/bin/env python3
"""One caller's commands come in order, and `RILLE_TIMED_OUT` loses nothing (guide/commands.md, rille.h).

Two programs serve a type. The C one has asked for a command, timed out, and does other work for 6 s. The other waits all the time.
The lander sends "drive", and 1 s later "stop". The node passes "drive" to the C program, which is not asking, so "stop" is handed over first.
--short: the calls have a timeout of 3 s, so "drive" is never handed over, beside an idle server. --control: the C program has not asked before.
"""
# Variants: --short

import subprocess
import sys
import threading
import time

import rille

import lab
from clients_lab import CONTROL, build, need, team

CODE = r"""
#include <rille.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    rille_client *client; rille_requests *requests; const rille_request *request;
    setbuf(stdout, NULL);
    if (rille_open(words[1], 10000, &client) || rille_serve(client, "command", -1, &requests)) return 2;
    if (count < 3 && rille_requests_next(requests, 500, &request) != RILLE_TIMED_OUT) return 2;
    puts("working");
    sleep(6);
    while (rille_requests_next(requests, -1, &request) == RILLE_OK) {
        printf("%.*s\n", (int)request->size, (const char *)request->payload);
        rille_reply(client, request, "", 0, -1);
    }
}
"""
program = build("server.c", CODE)
rover, lander = team(2)
worker = subprocess.Popen([program, rover.dir, *["control"] * CONTROL], stdout=subprocess.PIPE, text=True)
lab.started.append(worker)
assert worker.stdout.readline() == "working\n"
order = []


def serve() -> None:
    for request in rille.Client(rover.dir).serve("command"):
        order.append(request.payload.decode())
        request.reply(b"")


threading.Thread(target=serve, daemon=True).start()
threading.Thread(target=lambda: [order.append(line.strip()) for line in worker.stdout], daemon=True).start()
calls, timeout = [], "3s" if "--short" in sys.argv else "20s"
for word in "drive", "stop":
    calls.append(
        threading.Thread(target=lander.call, args=("call", "command", "n0", word, "--timeout", timeout))
    )
    calls[-1].start()
    need(lambda: word.encode() in rover.call("sub", "command", "--no-follow").stdout, "the command arrives")
    time.sleep(1)
for call in calls:
    call.join()
time.sleep(5)
lab.verdict(
    order == ["drive", "stop"], f"the lander sent drive and then stop; the rover's programs got {order}"
)
