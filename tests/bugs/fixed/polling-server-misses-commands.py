"""rille.h: "`RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits".

A C program asks for a command with a limit of 0, once in each round of its 10 Hz control loop. The lander sends 4.5 commands a second, with 3 s each.
--control: the limit is 50 ms.
"""

import subprocess
import time

import lab
from clients_lab import CONTROL, build, team

CODE = r"""
#include <rille.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    rille_client *client; rille_requests *requests; const rille_request *request;
    setbuf(stdout, NULL);
    if (rille_open(words[1], 10000, &client) || rille_serve(client, "command", -1, &requests)) return 2;
    for (int round = 0;; round++, usleep(100000))
        if (rille_requests_next(requests, atoi(words[2]), &request) == RILLE_OK) {
            printf("%d\n", round);
            rille_reply(client, request, "", 0, -1);
        }
}
"""
program = build("server.c", CODE)
rover, lander = team(2)
done = lab.FOLDER / "done"
lab.started.append(subprocess.Popen([program, rover.dir, "50" if CONTROL else "0"], stdout=done.open("w")))
time.sleep(3)
calls = []
for _ in range(100):
    words = [lab.RILLE, "call", "command", "n0", "go", "--timeout", "3s", "-n", lander.dir]
    calls.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(1 / 4.5)
for call in calls:
    call.wait()
rounds = list(map(int, done.read_text().split()))
least = min(b - a for a, b in zip(rounds, rounds[1:]))
lab.verdict(
    len(rounds) == 100, f"the program got {len(rounds)} of 100 commands, at least {least} rounds apart"
)
