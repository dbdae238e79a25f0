#!/usr/bin/env python3
"""A node notices a directory that `mv` has put back, unless "another program than `rille`" writes a file in it (disk-format.md).

A directory is set aside while its copy runs, and replicates "new". The original, which has "old", is moved back. Then `rille` adds a file to it:
- by default, `rille export DIR -o DIR/shift.mcap` does;
- with `--socket`, it is the directory above the node's, and the node is started with `--socket` there, as always;
- with `--init`, it is the team's directory, and `rille init` makes a missing node's directory again.
Expected: the node, alone, is catching up. `--control` puts that file elsewhere, or leaves the command out.
"""
# Variants: --init, --socket

import shutil
import sys
import time

import lab
from operator_lab import CONTROL, get, put, run, start, stop, until

SOCKET, INIT = "--socket" in sys.argv, "--init" in sys.argv
a, b = lab.team(2)
home = a.dir.parent
b = lab.Node(b.dir.rename(lab.FOLDER / "n1"))  # It has been handed out.
moved = home if SOCKET or INIT else a.dir
aside = lab.FOLDER / "aside"
options = ["--socket", (lab.FOLDER if CONTROL else home) / "app.sock"] if SOCKET else []
assert start(b)
for value in "old", "new":
    assert start(a, lab.RILLE, *options)
    assert until(lambda: a.json("status").get("in_step"), 30)
    put(a, "map.coarse", "k", value)
    assert until(lambda: get(b, "map.coarse", "k") == value, 30)
    stop(a)
    if value == "old":
        moved.rename(aside)
        run("cp", "-a", aside, moved)
stop(b)
shutil.rmtree(moved)
run("mv", aside, moved)
time.sleep(0.1)
if INIT:
    CONTROL or run(lab.RILLE, "init", home)
elif not SOCKET:
    run(lab.RILLE, "export", a.dir, "-o", (lab.FOLDER if CONTROL else a.dir) / "shift.mcap")
assert start(a, lab.RILLE, *options)
value = get(a, "map.coarse", "k")
lab.verdict(value != "old", f'"new" was replicated, and after the move n0 reads: {value}')
