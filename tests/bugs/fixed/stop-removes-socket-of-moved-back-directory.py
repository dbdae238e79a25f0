#!/usr/bin/env python3
"""A node notices that `mv` has put back its own directory, so that its reads do not go back.

After a crash the directory is set aside, and its copy runs and replicates "new". The original, which has "old" and the crash's
`rille.sock`, is moved back, and the node is restarted with SIGTERM. Nothing else touches the directory.
Expected: the node, alone, is catching up, and its next write wins though it restarts before it meets its teammate.
`--control` has a clean stop in place of the crash, which leaves no socket.
"""

import lab
from operator_lab import CONTROL, get, put, run, start, stop, until

a, b = lab.team(2)
aside = a.dir.with_name("aside")
assert start(b)
for value in "old", "new":
    assert start(a)
    assert until(lambda: a.json("status").get("in_step"), 30)
    put(a, "map.coarse", "k", value, "--replicated", "--timeout", "30s")
    if value == "old":
        stop(a) if CONTROL else a.kill()
        run("mv", a.dir, aside)
        run("cp", "-a", aside, a.dir)
stop(b)
run("mv", a.dir, a.dir.with_name("bad"))
run("mv", aside, a.dir)
stop(a)
assert start(a)
value = get(a, "map.coarse", "k")
put(a, "map.coarse", "k", "newest")
stop(a)
assert start(a) and start(b)
wins = until(lambda: get(b, "map.coarse", "k") == "newest", 15)
ends = [get(node, "map.coarse", "k") for node in (a, b)]
lab.verdict(
    value != "old" and wins, f'after the move n0 reads: {value}; after it has written "newest": {ends}'
)
