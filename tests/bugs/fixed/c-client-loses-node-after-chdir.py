#!/usr/bin/env python3
"""A client reconnects by itself, and an open subscription outlasts restarts of the node (api.md, rille.h).

A C program opens its node by a relative path, as the guide's does, subscribes, and then changes its directory. All goes on working
until the node restarts. The client then looks for the socket under the new directory: the subscription is silent for ever, with no
error, and calls fail with RILLE_NODE_DOWN. The Rust client is the same code. The Python client makes the path absolute.
--control: the program stays in its directory.
"""

import subprocess

import lab
from clients_lab import CONTROL, build, team

C = r"""
#include <rille.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
    rille_client *client;
    rille_subscription *findings;
    const rille_event *event;
    if (rille_open("team/n0", 3000, &client) || rille_write(client, "diagnostics", "k", "", 0, -1, NULL)) return 2;
    if (rille_subscribe(client, (const char *[]){"finding"}, 1, NULL, -1, &findings) || chdir(words[1])) return 2;
    for (puts("ready"); fflush(stdout), getchar() != EOF;) {
        printf("%d ", rille_subscription_next(findings, 15000, &event));
        printf("%d\n", rille_write(client, "diagnostics", "k", "", 0, -1, NULL));
    }
}
"""

a, _ = team(2)
words, pipe = [build("moves.c", C), "." if CONTROL else a.dir.parent], subprocess.PIPE
lab.started.append(
    program := subprocess.Popen(words, cwd=a.dir.parents[1], stdin=pipe, stdout=pipe, text=True)
)
assert program.stdout.readline() == "ready\n"


def codes() -> list[str]:
    assert a.call("put", "finding", "site", "basalt").returncode == 0
    print(file=program.stdin, flush=True)
    return program.stdout.readline().split()


assert codes() == ["0", "0"]
a.kill()
a.start()
event, write = codes()
lab.verdict(
    event == write == "0",
    f"after the node's restart, the wait for a finding gives code {event}, and a write code {write}",
)
