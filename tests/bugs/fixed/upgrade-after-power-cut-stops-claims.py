#!/usr/bin/env python3
"""After `chown -R` on most voters, "claims wait until all have met", and not for `rille resume --claims` (recovery.md).

Three nodes of 0.5.0 are killed. Each directory gets `chown -R`, as from a container's entry point, and is upgraded.
No log is emptied, restored or moved, which are the cases that CHANGELOG.md names. All three meet, and one claims a task.
--control: the nodes run this version from the start. --stay: they start with 0.5.0 again. Both grant the claim.
--backup: each log is overwritten with one from an earlier boot. --restored: 0.5.0 is told of a restore. Both must wait.
"""
# Variants: --backup, --restored

import os
import sys
import time

from ops_lab import CONTROL, RILLE, meet, program, run, team, until, verdict

OLD = program("RILLE_05")
nodes = team(3, binary=RILLE if CONTROL else OLD)
meet(*(node.start() for node in nodes))
assert nodes[0].json("claim", "before", "--timeout", "20s")["outcome"] == "granted"
time.sleep(2)
for node in nodes:
    node.kill()
time.sleep(0.1)
for node in nodes:
    if "--backup" in sys.argv:
        run("cp", "-a", node.dir / "log", backup := node.dir.with_suffix(".backup"))
        witness = next(node.dir.glob("log/witness-*"))
        node.start(OLD)
        # 0.5.0 answers status before its first commit, which removes that. Until then the backup is of its last boot.
        assert until(lambda witness=witness: not witness.exists(), 30)
        node.kill()
        run("rsync", "-a", "--delete", "--inplace", f"{backup}/", node.dir / "log")
    if "--restored" in sys.argv:
        run(OLD, "restored", node.dir)
    run("chown", "-R", f"{os.getuid()}:{os.getgid()}", node.dir)
meet(*(node.start(OLD if "--stay" in sys.argv else RILLE) for node in nodes))
must_wait = "--backup" in sys.argv or "--restored" in sys.argv
answer = nodes[1].json("claim", "after", "--timeout", "8s" if must_wait else "60s")
verdict(
    answer["outcome"] == ("pending" if must_wait else "granted"),
    f"with all three connected, the claim is {answer['outcome']}: {answer.get('reason', '')}",
)
