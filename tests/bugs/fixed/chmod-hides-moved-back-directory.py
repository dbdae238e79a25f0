#!/usr/bin/env python3
"""A node notices a directory above its own that `mv` has put back, so that its reads do not go back.

That directory is set aside while its copy runs, and replicates "new". The original, which has "old", is moved back.
Two seconds later it gets `chmod 755`, or with `--chown` a `chown` without `-R`. No file in it is added, removed or replaced.
Expected: the node, alone, is catching up. `--control` leaves that command out.
"""
# Variants: --chown

import os
import shutil
import sys
import time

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
    stop(a)
    if value == "old":
        home.rename(aside)
        run("cp", "-a", aside, home)
stop(b)
shutil.rmtree(home)
run("mv", aside, home)
time.sleep(2)
if not CONTROL:
    run(*(["chown", os.getuid()] if "--chown" in sys.argv else ["chmod", "755"]), home)
assert start(a)
value = get(a, "map.coarse", "k")
lab.verdict(value != "old", f'"new" was replicated, and after the move n0 reads: {value}')
