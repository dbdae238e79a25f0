#!/usr/bin/env python3
"""Bulk messages wait in the bridge while the node is down, slow or full, even if their publisher ends (ros2.md).

The bridge's --state cannot be written. While the node is down, a program with KEEP_LAST 1000 publishes 8,000 tiny notes in 17 s, and ends.
Expected: the node has all once it is back, as they take far less than the bridge's 256 MiB.
--control: the state can be written.
"""

import subprocess
import time

from connectors_lab import CONTROL, lab, need, robots, spans, verdict

(disk := lab.FOLDER / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "rw" if CONTROL else "ro", "none", disk], check=True)
lab.mounts.append(disk)
_, rover = robots(2, [{"name": "/notes", "type": "finding"}])
rover.start_bridge("--state", disk)
stored = lambda: rover.stored("finding", "/notes")
notes = rover.program().publisher("/notes", depth=1000)
need(lambda: notes.write("hello") or time.sleep(0.5) or stored(), "the bridge hears the publisher")
rover.node.stop()
for number in range(8000):
    notes.write(number)
    time.sleep(0.002)
time.sleep(4)
notes.program.quit()
rover.node.start()
again = rover.program().publisher("/notes")
need(lambda: again.write("again") or time.sleep(1) or "again" in stored(), "the node takes messages again")
got = [int(text) for text in stored() if text.isdigit()]
print(rover.warnings(), end="")
verdict(got == list(range(8000)), f"0-7999 were published; the node has {spans(got)}")
