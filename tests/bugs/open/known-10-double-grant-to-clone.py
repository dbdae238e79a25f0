#!/usr/bin/env python3
"""A task is granted to a robot, and then to a clone of the directory that it has been using, while they are apart.

Expected: a claim is never granted twice. `--control` has another node claim.
"""

import shutil
import signal

import claims_lab as c
import lab

nodes = c.team(4, radio=c.Radio())
holder = nodes[3]
c.start(nodes)
holder.stop()
shutil.copytree(holder.dir, lab.FOLDER / "clone")
c.start([holder])
first = holder.ask("claim", "site-7", timeout=60)
if first["outcome"] != "granted":
    c.give_up("no first grant")
# The radio tells robots apart only by name, so the original is paused where it would be out of range.
holder.process.send_signal(signal.SIGSTOP)
other = nodes[0] if c.CONTROL else c.Node(lab.FOLDER / "clone", 3).start()
second = other.ask("claim", "site-7", timeout=60)
lab.verdict(second["outcome"] != "granted", f"the first robot is answered {first}, and the second {second}")
