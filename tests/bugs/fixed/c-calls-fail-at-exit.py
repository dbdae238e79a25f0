#!/usr/bin/env python3
"""Any thread may call librille, except in a signal handler or on a handle from before a fork (rille.h).

A C program claims a task, and in an atexit handler writes a last finding and releases the task. A C++ program does the same in
the destructor of a global object. Both return from main while their node is healthy. Every such call fails with RILLE_FAILED,
"librille has a bug", and the C++ program aborts. The findings are not saved, and the tasks stay held.
--control: both make the same calls just before main returns.
"""

import subprocess

import rille

import lab
from clients_lab import CONTROL, build, team

C = r"""
#include <rille.h>
#include <stdio.h>
#include <stdlib.h>
static rille_client *client;
static void sign_off(void) {
    const rille_outcome *outcome;
    rille_code code = rille_write(client, "finding", "c", "parked", 6, 5000, NULL);
    printf("write: code %d %s\n", code, code ? rille_error_message() : "");
    code = rille_release(client, "site-c", 5000, &outcome);
    printf("release: code %d\n", code);
    rille_close(client);
}
int main(int count, char **words) {
    const rille_outcome *outcome;
    if (rille_open(words[1], 10000, &client) || rille_claim(client, "site-c", 30000, &outcome)) return 2;
    if (count > 2) sign_off(); else atexit(sign_off);
}
"""
CPP = r"""
#include <optional>
#include <rille.hpp>
struct Rover {
    rille::Client client;
    explicit Rover(const char *node) : client(node) { (void)client.claim("site-c++"); }
    ~Rover() { client.write("finding", "c++", "parked"); client.release("site-c++"); }
};
std::optional<Rover> rover;
int main(int count, char **words) {
    rover.emplace(words[1]);
    if (count > 2) rover.reset();
}
"""

a, _ = team(2)
statuses = []
for program in build("handler.c", C), build("global.cc", CPP):
    done = subprocess.run([program, a.dir, *["early"] * CONTROL], capture_output=True, text=True, timeout=60)
    print(f"{program.name}: status {done.returncode}\n{done.stdout}{done.stderr.splitlines()[-1:]}")
    assert done.returncode != 2, "the claim failed"
    statuses.append(done.returncode)
with rille.Client(a.dir) as client:
    saved = [it.key for it in client.subscribe("finding", follow=False)]
    held = [it.name for it in client.my_tasks(timeout=30)]
lab.verdict(
    len(saved) == 2 and not held and statuses == [0, 0],
    f"{len(saved)} of 2 last findings saved, {len(held)} of 2 tasks still held, exit statuses {statuses}",
)
