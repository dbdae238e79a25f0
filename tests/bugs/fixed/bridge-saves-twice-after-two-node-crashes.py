#!/usr/bin/env python3
"""Each message of a bulk `all` topic is saved once, and the bridge outlasts its node's restarts (ros2.md).

The flash takes 50 ms for an fsync. The node crashes as a message comes, and crashes again as it saves that after its restart.
The bridge looks for its write only in the boots before and after the one that saved it, and so writes it again.
--control: only the crash during the save.
"""

import os
import subprocess
import time

import lab
from clients_lab import CONTROL, robots
from connectors_lab import SOURCED, need, verdict

SLOW = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
SLOW += ["-e", "inject=fsync,fdatasync:delay_exit=50000"]

lander, rover = robots(2, [{"name": "/notes", "type": "finding"}])
node = rover.node
node.stop()
node.start(*SLOW)
rover.start_bridge(prefix=[*SOURCED, *SLOW])
notes = rover.program().publisher("/notes")
need(lambda: notes.matched, "the publisher finds the bridge")
time.sleep(1)


def is_in_log(text: str) -> bool:
    files = [it for it in (node.dir / "log").iterdir() if it.is_file()]
    try:
        return any(text.encode() in open(it, "rb").read(1 << 20) for it in files)
    except FileNotFoundError:  # A node that starts renames some.
        return False


texts = [os.urandom(6).hex() for _ in range(4)]
for text in texts:
    notes.write(text)
    if not CONTROL:
        time.sleep(0.04)
        node.kill()
        time.sleep(1)
        node.process = subprocess.Popen([*SLOW, lab.RILLE, "node", node.dir], stderr=subprocess.DEVNULL)
        lab.started.append(node.process)
    lab.until(lambda: is_in_log(text), 10, 0.002) or lab.give_up("the node writes the message")
    node.kill()
    node.start(*SLOW)
    time.sleep(2)
notes.write("last")
need(lambda: "last" in lander.stored("finding", "/notes"), "the lander has the last message")
counts = [lander.stored("finding", "/notes").count(text) for text in texts]
verdict(counts == [1] * 4, f"the lander has the four messages {counts} times")
