#!/usr/bin/env python3
"""A bulk `all` message that the bridge has acknowledged is saved.

The node is down, and --state cannot be written, which draws out the moment before the spool has a message. A volatile publisher's notes
are acknowledged, and the bridge is killed. --control: the publisher and the topic are transient-local.
"""

import signal
import subprocess
import time

from connectors_lab import CONTROL, lab, need, robots, spans, until, verdict

(disk := lab.FOLDER / "disk").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", disk], check=True)
lab.mounts.append(disk)
qos = "transient-local" if CONTROL else "reliable"
_, rover = robots(2, [{"name": "/notes", "type": "finding", "qos": qos}])
rover.start_bridge("--state", disk)
stored = lambda: rover.stored("finding", "/notes")
notes = rover.program().publisher("/notes", latched=CONTROL)
need(lambda: notes.write("hello") or time.sleep(0.5) or stored(), "the bridge hears the publisher")
rover.node.stop()
for number in range(5):
    notes.write(number)
need(lambda: notes.flush() or until(lambda: notes.flushed, 11), "the bridge acknowledges")
rover.stop_bridge(signal.SIGKILL)
rover.node.start(), rover.start_bridge("--state", disk)
need(lambda: notes.write("again") or time.sleep(1) or "again" in stored(), "the bridge is back")
got = [int(text) for text in stored() if text.isdigit()]
verdict(got == list(range(5)), f"0-4 were acknowledged; the node has {spans(got)}")
