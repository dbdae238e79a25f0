#!/usr/bin/env python3
"""A node notices that `mv` has put back a directory above its log, so that its reads do not go back.

`log` is a symbolic link, which never changes, to `data/log`. `data` is set aside while its copy runs, and replicates "new".
The original, which has "old", is moved back while the node is idle. Two seconds later the node is killed and started.
Expected: the node, alone, is catching up. `--control` kills it before the move.
"""

import time

import lab
from operator_lab import CONTROL, get, put, run, start, stop, until

a, b = lab.team(2)
data = lab.FOLDER / "disk" / "data"
aside = data.with_name("aside")
data.mkdir(parents=True)
run("mv", a.dir / "log", data)
(a.dir / "log").symlink_to(data / "log")
assert start(b)
for value in "old", "new":
    assert start(a)
    assert until(lambda: a.json("status").get("in_step"), 30)
    put(a, "map.coarse", "k", value, "--replicated", "--timeout", "30s")
    if value == "old":
        stop(a)
        run("mv", data, aside)
        run("cp", "-a", aside, data)
stop(b)
time.sleep(12)  # It then has nothing to commit.
CONTROL and a.kill()
run("mv", data, data.with_name("bad"))
run("mv", aside, data)
time.sleep(2)
a.kill()
assert start(a)
value = get(a, "map.coarse", "k")
lab.verdict(value != "old", f'"new" was replicated, and after the move n0 reads: {value}')
