#!/usr/bin/env python3
"""A node notices a directory above its own that `mv` has put back, so that its reads do not go back.

That directory is set aside while its copy runs, and replicates "new". The original, which has "old", is moved back while
the node runs, and the node is stopped with SIGTERM just after its next pose. Before its next start:
- by default, `chown -R` gives the directory to its user;
- with `--export`, `rille export -o` writes a file in it.
Expected: the node, alone, is catching up. `--control` stops the node before the move instead.
"""
# Variants: --export

import contextlib
import os
import sys
import time

import rille

import lab
from operator_lab import CONTROL, get, put, run, start, stop, until

a, b = lab.team(2)
home, aside = a.dir.parent, a.dir.parent.with_name("aside")
b = lab.Node(b.dir.rename(lab.FOLDER / "n1"))  # It has been handed out.
assert start(b)
for value in "old", "new":
    assert start(a)
    assert until(lambda: a.json("status").get("in_step"), 30)
    put(a, "map.coarse", "k", value, "--replicated", "--timeout", "30s")
    if value == "old":
        stop(a)
        home.rename(aside)
        run("cp", "-a", aside, home)
stop(b)
CONTROL and stop(a)
client = rille.Client(a.dir, patience=0.1)
CONTROL or client.status()
run("mv", home, home.with_name("bad"))
run("mv", aside, home)
with contextlib.suppress(rille.Error):
    client.write("pose", "n0", b"here")  # Its commit fails, and the node would open the log again in 500 ms.
CONTROL or stop(a)
time.sleep(2)
if "--export" in sys.argv:
    run(lab.RILLE, "export", a.dir, "-o", home / "shift.mcap")
else:
    run("chown", "-R", os.getuid(), home)
assert start(a)
value = get(a, "map.coarse", "k")
lab.verdict(value != "old", f'"new" was replicated, and after the move n0 reads: {value}')
