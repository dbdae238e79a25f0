"""`sub --cursor` repeats records only if it is killed outright, or its node is away at the end.

A script polls with `timeout 0.5 rille sub finding --cursor poll`, beside a healthy node. GNU timeout sends SIGTERM to its child
and then to its process group, so the child gets it twice. Expected: no run prints what an earlier one has printed.
With --control timeout gets --foreground, and sends one signal.
"""

import json
import os
import subprocess
import sys

import rille

import lab

node = lab.team(2)[0].start()
client = rille.Client(node.dir)
# On one core, as on a small or busy computer, the command runs between the two signals.
pin = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
timeout = ["timeout", *(["--foreground"] if "--control" in sys.argv else []), "0.5"]
seen, repeats, errors, ROUNDS = set(), 0, [], 50
for number in range(ROUNDS):
    client.write("finding", "k", str(number).encode())
    words = [*pin, *timeout, lab.RILLE, "sub", "finding", "--json", "--cursor", "poll", "-n", node.dir]
    done = subprocess.run(words, capture_output=True, text=True)
    printed = {json.loads(line)["text"] for line in done.stdout.splitlines()}
    repeats += bool(printed & seen)
    seen |= printed
    errors += done.stderr.splitlines()
lab.verdict(not repeats, f"{repeats} of {ROUNDS} runs repeated records; {len(errors)} said {set(errors)}")
