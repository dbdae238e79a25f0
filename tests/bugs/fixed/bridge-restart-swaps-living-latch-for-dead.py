#!/usr/bin/env python3
"""With `transient-local`, a bulk `latest` topic keeps each publisher's last message, and withdraws one whose publisher leaves (ros2.md).

The rover has two latched publishers on /tf_static. Out of range, its budget fills with tiles. The first publisher ends, and the bridge is
restarted cleanly. Once the backlog has drained, the team has the message of the publisher that has gone, and that of the living one is withdrawn.
--kill: the budget is not full, and the bridge is killed as it notes the move. --control: no restart.
"""
# Variants: --kill

import contextlib
import os
import signal
import sys
import time

import rille

from connectors_lab import CONTROL, SOURCED, Robot, lab, need, until, verdict

KILL = "--kill" in sys.argv
SLOW = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync"]
SLOW += ["-e", "inject=fsync:delay_exit=50000"]
os.environ["XDG_STATE_HOME"] = str(lab.FOLDER)
topics = [{"name": "/tf_static", "type": "map.coarse", "qos": "transient-local"}]
nodes = lab.team(2, 10_000_000)
file = nodes[1].dir / "team.toml"
file.write_text(file.read_text().replace('# disk_budget = "20 GB"', 'disk_budget = "8 MiB"'))
lander, rover = (Robot(node.start(), index + 1, topics) for index, node in enumerate(nodes))
lander.start_bridge(), rover.start_bridge(prefix=SOURCED + SLOW * KILL)
programs = {name: rover.program() for name in ("gone", "living")}
for name, program in programs.items():
    program.publisher("/tf_static", latched=True, depth=1).write(name, 2000)
    need(lambda: name in lander.stored("map.coarse", "/tf_static" + "#1" * (name == "living")), "it arrives")

if not KILL:
    lander.node.kill()
    client = rille.Client(rover.node.dir)
    for size in [50_000, 1000, 20]:
        with contextlib.suppress(rille.DiskFull):
            while True:
                client.write("map.medium", "tile", os.urandom(size))
time.sleep(1)
notes = lambda: [it.read_bytes() for it in sorted(lab.FOLDER.glob("rille-ros2/*/tf_static.*"))]
before = notes()
programs["gone"].tell("quit")
lab.until(lambda: KILL and notes() != before, 3, 0.005)
if not CONTROL:
    rover.stop_bridge(signal.SIGKILL if KILL else signal.SIGTERM)
    rover.start_bridge()
if not KILL:
    lander.node.start()
    need(lambda: not any(rover.node.json("status")["peers"][0]["owed_bytes"].values()), "it drains", 60)
time.sleep(15)
late = lander.program().subscriber("/n1/tf_static", latched=True)
until(lambda: late.got, 25)
time.sleep(3)
verdict(set(late.texts) == {"living"}, f"a late subscriber on the lander gets {late.texts}")
